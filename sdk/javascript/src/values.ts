// Values and messages as they cross to and from Rust. `sdk/engine/src/values.rs` is the other side.

import { invalid } from "./error.js";
import type { Value } from "./types.js";

/** A value under the name of its type. Numbers go as text, so that JSON rounds none. */
export type Tagged =
  | "null"
  | { boolean: boolean }
  | { number: string }
  | { bigint: string }
  | { string: string }
  | { bytes: string };

/** Decoding gives way to the page's other tasks after this long. */
const SLICE_MS = 8;

const [decoder, encoder] = [new TextDecoder("utf-8", { ignoreBOM: true }), new TextEncoder()];

export function tag(value: unknown): Tagged {
  if (value === null) return "null";
  if (typeof value === "boolean") return { boolean: value };
  if (typeof value === "number") return { number: String(value) };
  if (typeof value === "bigint") return { bigint: String(value) };
  if (typeof value === "string") {
    if (/\p{Surrogate}/u.test(value)) throw invalid("this text has half of a character, such as an emoji that was cut");
    return { string: value };
  }
  if (value instanceof Date && !Number.isNaN(value.getTime())) return { string: value.toISOString() };
  if (value instanceof Uint8Array) {
    return { bytes: btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join("")) };
  }
  throw invalid(`this ${typeof value} is no value; give a bigint, number, string, boolean, Uint8Array or Date`);
}

export function tagKey(key: unknown): Tagged[] {
  if (!Array.isArray(key)) throw invalid("a key is an array, with a value for each of its columns");
  return Array.from(key, tag);
}

/** Each of `fields` behind four bytes of its length, and then `rest`. */
export function join(fields: Uint8Array[], rest: Uint8Array[] = []): Uint8Array {
  const length = [...fields, ...rest].reduce((sum, it) => sum + it.length, 4 * fields.length);
  const bytes = new Uint8Array(length);
  const view = new DataView(bytes.buffer);
  let at = 0;
  for (const field of fields) {
    view.setUint32(at, field.length, true);
    bytes.set(field, at + 4);
    at += 4 + field.length;
  }
  for (const part of rest) {
    bytes.set(part, at);
    at += part.length;
  }
  return bytes;
}

export function utf8(json: unknown): Uint8Array {
  const text = JSON.stringify(json);
  // Only half of a surrogate pair is escaped so, but a backslash in a string may look like that.
  if (text.includes("\\ud")) JSON.stringify(json, refuseHalfCharacter);
  return encoder.encode(text);
}

function refuseHalfCharacter(name: string, value: unknown): unknown {
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) {
    throw invalid(`${JSON.stringify(value.slice(-20))}, given for ${name}, has half of a character; cut text between code points`);
  }
  return value;
}

/** Takes one thing after another from some bytes. */
export class Reader {
  readonly #bytes: Uint8Array;
  readonly #view: DataView;
  #at = 0;

  constructor(bytes: Uint8Array) {
    // Node's `Buffer` has a `slice` that does not copy.
    this.#bytes = new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.length);
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get rest(): Uint8Array {
    return this.#bytes.subarray(this.#at);
  }

  field(): Uint8Array {
    const length = this.#view.getUint32(this.#skip(4), true);
    return this.#bytes.subarray(this.#at, this.#skip(length) + length);
  }

  json(): unknown {
    return JSON.parse(decoder.decode(this.field()));
  }

  value(): Value {
    switch (this.#view.getUint8(this.#skip(1))) {
      case 0:
        return null;
      case 1:
        return false;
      case 2:
        return true;
      case 3:
        return this.#view.getBigInt64(this.#skip(8), true);
      case 4:
        return this.#view.getFloat64(this.#skip(8), true);
      case 5:
        return decoder.decode(this.field());
      default:
        return this.field().slice();
    }
  }

  async rows(columns: string[], count: number): Promise<Record<string, Value>[]> {
    const rows = [];
    // To assign to a column called `__proto__` would set the row's prototype, unless the row has that property.
    const blank = Object.fromEntries(columns.map((column) => [column, null]));
    let sliceEnds = performance.now() + SLICE_MS;
    while (rows.length < count) {
      const row: Record<string, Value> = { ...blank };
      for (const column of columns) row[column] = this.value();
      if (rows.push(row) % 256 === 0 && performance.now() > sliceEnds) {
        await nextTask();
        sliceEnds = performance.now() + SLICE_MS;
      }
    }
    return rows;
  }

  /** Returns where it was. */
  #skip(bytes: number): number {
    return (this.#at += bytes) - bytes;
  }
}

/** A timer would do, but a hidden tab's are slowed to one a second. */
export function nextTask(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.onmessage = () => {
      port1.close();
      resolve();
    };
    port2.postMessage(null);
  });
}
