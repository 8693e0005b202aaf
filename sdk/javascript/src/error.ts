/** Failures, sorted by what the application should do about them. */
export type ErrorKind =
  | "Invalid"
  | "Forbidden"
  | "OverLimit"
  | "DiskFull"
  | "Locked"
  | "Storage"
  | "Unauthorized"
  | "Refused"
  | "Unavailable"
  | "Closed"
  | "NewerFolder"
  | "Internal";

/** An error, in a form that can be posted to another thread. */
export interface Failure {
  kind: ErrorKind;
  message: string;
}

/** Why a call or a sync failed. No failure costs a write that was saved. */
export class DriftwoodError extends Error {
  override readonly name = "DriftwoodError";
  readonly kind: ErrorKind;

  constructor({ kind, message }: Failure) {
    super(message);
    this.kind = kind;
  }
}

export const CLOSED: Failure = { kind: "Closed", message: "this device has been closed; open it again" };

export function invalid(message: string): DriftwoodError {
  return new DriftwoodError({ kind: "Invalid", message });
}

export function failureOf(error: unknown): Failure {
  const kind = error instanceof DriftwoodError ? error.kind : "Internal";
  return { kind, message: error instanceof Error ? error.message : String(error) };
}
