/** What a column holds. `BIGINT` is a `bigint`. `NUMERIC`, `DATE`, `TIMESTAMPTZ` and `UUID` are text. */
export type Value = null | boolean | bigint | number | string | Uint8Array;

/** A `BIGINT` as it may be given. A `number` must be a safe integer. */
export type Integer = bigint | number;

/** A value as it may be given. A `Date` stands for a `TIMESTAMPTZ`. */
export type Given = Value | Date;

export type TallyOperation = "add" | "insert" | "remove" | "offer";

export type Operation = TallyOperation | "insertRow" | "updateRow" | "deleteRow";

/** Some columns of a row, by name. Whether a value fits its column exactly is checked when it is written. */
export type Columns<R extends Relation> = {
  readonly [C in keyof R["row"]]?: R["row"][C] | AlsoGiven<R["row"][C]>;
};

type AlsoGiven<T> = T extends bigint ? number : T extends string ? Date | bigint : never;

/** The types of one variable or view. */
export interface Relation {
  row: object;
  /** Every column, as it may be given. */
  columns: readonly Given[];
  /** The columns of the key. */
  key: readonly Given[];
  /** What a device can do to it. */
  operation: Operation;
  /** What `value` gives. */
  value: Value;
}

/** An application's variables and views, by name. `driftwood-types` writes one from the SQL file. */
export type Schema = Record<string, Relation>;

/** Any application. */
export type Untyped = Record<string, Relation & { row: Record<string, Value> }>;

export type Name<S extends Schema> = keyof S & string;

/** The variables that take one of the operations `O`. */
export type Taking<S extends Schema, O extends Operation> = {
  [N in Name<S>]: [O & S[N]["operation"]] extends [never] ? never : N;
}[Name<S>];

type WriteOf<S extends Schema, O extends Operation> = {
  [N in Taking<S, O>]: { operation: O; variable: N; key: Readonly<S[N]["key"]> };
}[Taking<S, O>];

type ColumnsOf<S extends Schema, O extends Operation> = {
  [N in Taking<S, O>]: { operation: O; variable: N; columns: Columns<S[N]> };
}[Taking<S, O>];

/** One operation on one key or row. */
export type Write<S extends Schema = Untyped> =
  | (WriteOf<S, "add"> & { number?: Integer })
  | (WriteOf<S, "offer"> & { number: Integer })
  | WriteOf<S, "insert">
  | WriteOf<S, "remove">
  | ColumnsOf<S, "insertRow">
  | (ColumnsOf<S, "updateRow"> & WriteOf<S, "updateRow">)
  | WriteOf<S, "deleteRow">;

export interface Query<R extends Relation> {
  /** Only the rows that start with these values. */
  key?: Readonly<Partial<R["columns"]>>;
  /** Only those that follow this row. */
  after?: R["row"] | undefined;
  limit?: number;
}

/** What one write or one download did. An edited row is removed, and then added. */
export interface Change<Row> {
  /** Forget all rows first. The first change is a reset, and so is one that stands for many. */
  isReset: boolean;
  removed: Row[];
  added: Row[];
}

/** How far a device's writes have come, over the life of its storage. */
export interface Status {
  /** How many are on this device's disk, or have been. */
  saved: number;
  /** How many of those are on two edges' disks. It stops at the first that is still on its way. */
  safe: number;
  /** How many will never be safe: after a seal, a clone or a restore. */
  inDoubt: number;
  /** How many an edge has declined for now. Later ones go on without them. */
  waiting: number;
  /** How many are refused for good, and not yet discarded. */
  refused: number;
  /** When a sync last ended safe and current, as `Date.now()` gave it. */
  lastSyncMs: number | null;
  /** How many writers the device has taken. Each costs its ledger a few bytes. */
  writers: number;
  /** How many of them a copy of the device has used too. */
  forks: number;
  /** How many count nowhere, since their day closed before they were safe, and no export has them. */
  expired: number;
  /** How many inserts and removes it has made in a set that its role may not read. Each may have no effect. */
  blind: number;
  /** How many inserts of rows have had no effect, and are not yet discarded. */
  overruled: number;
}

/** How a sync ended, if any edge served it. */
export interface SyncReport extends Pick<Status, "inDoubt" | "waiting" | "refused"> {
  /** The URL of that edge. */
  edge: string;
  /** Every earlier write is on two edges' disks. */
  safe: boolean;
  /** Every subscription is as current as the edge's. */
  current: boolean;
  /** Why syncing again will not make it current. */
  denied: string | null;
  /** A view that has outgrown its room at the edges, and keeps its last rows. */
  suspended: string | null;
  /** How many times an edge was tried. */
  attempts: number;
  /** Node counts TLS and HTTP too, which a browser does not show. */
  bytesUp: number;
  bytesDown: number;
}

/** One operation of a write that is not safe, or one entry that stands for all writes in doubt. */
export type Undelivered =
  | {
      write: number;
      reason: "pending" | "waiting" | "refused" | "overruled" | "expired";
      operation: TallyOperation | "update" | "delete";
      variable: string;
      key: Value[];
      number: bigint | null;
      /** What an insert or an update puts in a row, after the key. */
      columns?: Record<string, Value>;
    }
  | { write: number; reason: "in_doubt" };

export interface Options {
  /** The text of the application's SQL file. */
  app: string;
  /** The edges' URLs, the nearest first. */
  edges: readonly string[];
  /** The device's token. An expired one is good for everything but syncing. */
  token: string;
  /** Browsers need it: the device's name in this site's storage. Tabs that give the same one share a device. */
  name?: string;
  /** Browsers: whether to ask for storage that is never evicted. Firefox asks the user. Default: true. */
  persist?: boolean;
  /** Node needs it: where the device keeps its data. */
  folder?: string;
  /** Node needs it: the certificate of the cluster's CA, in PEM. No other is trusted. */
  ca?: string;
  /** Node: where the witness is kept. No backup may reach it. Default: in memory, or a temporary folder. */
  witnessFolder?: string;
  /** Node: an HTTP proxy for every connection. */
  proxy?: string;
  /** How often to sync unasked, and less often while offline. Zero is never. Default: 30,000. */
  syncIntervalMs?: number;
  /** For how long one sync tries edge after edge. Default: 30,000. */
  patienceMs?: number;
  /** Writes and downloads fail rather than grow the storage beyond this. */
  diskBytesMax?: number;
  /** The role, if the token is an outside issuer's and names none, and the SQL file has several for devices. */
  role?: string;
  /** Whether to learn of edges that join or retire. Clear it if their own addresses cannot be reached. */
  learnsEdges?: boolean;
}
