import type { Answer, Call, Connection, Settings, Synced, TaggedWrite } from "./calls.js";
import { CLOSED, DriftwoodError, invalid } from "./error.js";
import { checkFields, checkObject, checkOptions, checkWrite } from "./fields.js";
import type {
  Change,
  Columns,
  Integer,
  Name,
  Operation,
  Options,
  Query,
  Schema,
  Status,
  SyncReport,
  Taking,
  TallyOperation,
  Undelivered,
  Untyped,
  Value,
  Write,
} from "./types.js";
import { Reader, tag, tagKey, type Tagged } from "./values.js";

const SYNC_INTERVAL_MS = 30_000;

interface AnyWrite {
  operation: Operation;
  variable: string;
  key?: unknown;
  number?: Integer;
  columns?: object;
}

/** Ends a stream, even while it waits. */
export interface Until {
  signal?: AbortSignal;
}

export interface Opener {
  /** Opens the device, or makes a new one. It needs no network. `S` is the type that `driftwood-types` writes. */
  open<S extends Schema = Untyped>(options: Options): Promise<Device<S>>;
}

/** @internal */
export function opener(connect: (settings: Settings) => Promise<Connection>): Opener {
  return {
    async open(options) {
      checkOptions(options);
      const syncIntervalMs = options.syncIntervalMs ?? SYNC_INTERVAL_MS;
      return new Device(await connect({ ...options, syncIntervalMs }));
    },
  };
}

/** A replica. Its calls take effect in the order in which they are made, and only `sync` waits for the network. */
export class Device<S extends Schema = Untyped> {
  readonly #connection: Connection;
  #closed: Promise<unknown> | undefined;

  /** @internal */
  constructor(connection: Connection) {
    this.#connection = connection;
  }

  /** Which build this is: its release and commit, and its storage and protocol versions. */
  get version(): string {
    return this.#connection.version;
  }

  /** Whether the browser has promised not to evict the storage. It waits while the user is being asked. */
  get persistent(): Promise<boolean> {
    return this.#connection.persistent;
  }

  /** Ends the streams, and lets go of the storage unless another tab has the device. There is nothing to flush. */
  async close(): Promise<void> {
    await (this.#closed ??= this.#connection.call({ close: null }));
  }

  /** Holds a variable or view from now on, across launches too. Syncs fill it. */
  async subscribe(name: Name<S>): Promise<void> {
    await this.#call({ subscribe: name });
  }

  /** Forgets what was downloaded of it. The device's writes stay. */
  async unsubscribe(name: Name<S>): Promise<void> {
    await this.#call({ unsubscribe: name });
  }

  /** Adds to a counter. Like every write, it is stored when it resolves, to the number that `write` gives. */
  add<N extends Taking<S, "add">>(variable: N, key: Readonly<S[N]["key"]>, amount: Integer = 1): Promise<number> {
    return this.#write([{ operation: "add", variable, key, number: amount }]);
  }

  /** Puts the key in a set, or raises its flag. */
  insert<N extends Taking<S, "insert">>(variable: N, key: Readonly<S[N]["key"]>): Promise<number> {
    return this.#write([{ operation: "insert", variable, key }]);
  }

  /** Takes the key out of a set, if this device knows it to be there. */
  remove<N extends Taking<S, "remove">>(variable: N, key: Readonly<S[N]["key"]>): Promise<number> {
    return this.#write([{ operation: "remove", variable, key }]);
  }

  /** Offers a number to a maximum or a minimum. */
  offer<N extends Taking<S, "offer">>(variable: N, key: Readonly<S[N]["key"]>, number: Integer): Promise<number> {
    return this.#write([{ operation: "offer", variable, key, number }]);
  }

  /** Puts a row in a table. Gives it, with the defaults of the columns that were left out. */
  async insertRow<N extends Taking<S, "insertRow">>(table: N, columns: Columns<S[N]>): Promise<S[N]["row"]> {
    const answer = await this.#call({ insertRow: tagWrite({ operation: "insertRow", variable: table, columns }) });
    return (await rowsOf(answer))[0] as S[N]["row"];
  }

  /** Changes some columns of a row that this device holds. */
  updateRow<N extends Taking<S, "updateRow">>(
    table: N,
    key: Readonly<S[N]["key"]>,
    columns: Columns<S[N]>,
  ): Promise<number> {
    return this.#write([{ operation: "updateRow", variable: table, key, columns }]);
  }

  /** Removes a row, if this device holds it. */
  deleteRow<N extends Taking<S, "deleteRow">>(table: N, key: Readonly<S[N]["key"]>): Promise<number> {
    return this.#write([{ operation: "deleteRow", variable: table, key }]);
  }

  /** Saves all of `writes` in one commit, or none. Gives how many the device has ever saved. */
  write(writes: readonly Write<S>[]): Promise<number> {
    return this.#write(writes);
  }

  /** The first writes after the number `after` that are not safe. Empty if there are no more. */
  async undelivered(after = 0): Promise<Undelivered[]> {
    type Head = Omit<Extract<Undelivered, { key: unknown }>, "key" | "number"> & { keyLength: number; names: string[] };
    const answer = await this.#call({ undelivered: after });
    const [{ writes, doubt }, values] = [answer.json as { writes: Head[]; doubt: number | null }, valuesOf(answer)];
    const all = writes.map(({ keyLength, names, ...write }): Undelivered => {
      const number = values.value() as bigint | null;
      const key = Array.from({ length: keyLength }, () => values.value());
      const columns = Object.fromEntries(names.map((name) => [name, values.value()]));
      return { ...write, number, key, ...(names.length > 0 && { columns }) };
    });
    if (doubt !== null) all.unshift({ write: doubt, reason: "in_doubt" });
    return all.sort((a, b) => a.write - b.write);
  }

  /** Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt. */
  async discard(write: number): Promise<void> {
    await this.#call({ discard: write });
  }

  /** The rows of a variable or view, in order. */
  async rows<N extends Name<S>>(name: N, query: Query<S[N]> = {}): Promise<S[N]["row"][]> {
    checkFields(query, "a query", ["key", "after", "limit"]);
    const { key, after, limit } = query;
    const last = after && tagColumns(after);
    return rowsOf(await this.#call({ rows: { name, key: tagKey(key ?? []), after: last, limit: whole(limit) } }));
  }

  /** Answers one `SELECT` from what the device holds. `$1` stands for the first of `parameters`. */
  async query(sql: string, parameters: readonly (Value | Date)[] = []): Promise<Record<string, Value>[]> {
    return rowsOf(await this.#call({ select: { sql, parameters: tagKey(parameters), isThreshold: false } }));
  }

  /** The rows of a query once it has any, or none after `signal`. It fails unless the query then has some for good. */
  async waitFor(
    sql: string,
    parameters: readonly (Value | Date)[] = [],
    until: Until = {},
  ): Promise<Record<string, Value>[]> {
    const signal = signalOf(until);
    const select = { sql, parameters: tagKey(parameters), isThreshold: true };
    for (;;) {
      const answer = await this.#wait(signal, () => this.#call({ select }, signal));
      const rows = answer ? await rowsOf(answer) : [];
      if (!answer || rows.length > 0) return rows;
    }
  }

  /** How many rows there are. */
  async count(name: Name<S>): Promise<number> {
    return (await this.#call({ count: name })).json as number;
  }

  /** What this device knows of one key of a counter, set, flag, maximum or minimum, subscribed or not. */
  async value<N extends Taking<S, TallyOperation>>(variable: N, key: Readonly<S[N]["key"]>): Promise<S[N]["value"]> {
    return valuesOf(await this.#call({ value: { name: variable, key: tagKey(key) } })).value();
  }

  /** A reset with all the rows, and then what each write or download changes, until the device is closed. */
  async *changes<N extends Name<S>>(name: N, until: Until = {}): AsyncGenerator<Change<S[N]["row"]>, void> {
    const signal = signalOf(until);
    let listener: { id: number; generation: number } | undefined;
    try {
      for (;;) {
        const answer = await this.#wait(signal, async () => {
          if (listener?.generation !== this.#connection.generation) {
            const id = (await this.#call({ listen: name })).json as number;
            listener = { id, generation: this.#connection.generation };
          }
          if (signal?.aborted) this.#unlisten(listener);
          return this.#call({ next: listener.id });
        });
        if (!answer) return;
        const head = answer.json as { columns: string[]; isReset: boolean; removed: number; added: number };
        const values = valuesOf(answer);
        const removed = await values.rows(head.columns, head.removed);
        yield { isReset: head.isReset, removed, added: await values.rows(head.columns, head.added) };
      }
    } finally {
      if (listener) this.#unlisten(listener);
    }
  }

  /** A sync that covers every earlier write. It fails if no edge has served it. */
  async sync(): Promise<SyncReport> {
    const synced = (await this.#call({ sync: null })).json as Synced;
    if ("error" in synced) throw new DriftwoodError(synced.error);
    return synced.report;
  }

  /** How each sync ends from now on, whoever asked for it. A slow reader is given only the latest. */
  syncs(until: Until = {}): AsyncGenerator<SyncReport | DriftwoodError, void> {
    const signal = signalOf(until);
    const ended = this.#call({ syncsEnded: null }).then(
      (answer) => ({ number: answer.json as number, generation: this.#connection.generation }),
      () => undefined,
    );
    return this.#syncsAfter(ended, signal);
  }

  /** How far the writes have come. */
  async status(): Promise<Status> {
    return (await this.#call({ status: null })).json as Status;
  }

  /** Replaces the token, until the device is closed. The new one must name the same subject. */
  async setToken(token: string): Promise<void> {
    await this.#call({ setToken: token });
  }

  /** Replaces the edges' URLs, until the device is closed. */
  async setEdges(edges: readonly string[]): Promise<void> {
    await this.#call({ setEdges: edges });
  }

  /** What `CURRENT_DATE` gives on this device, such as `2027-01-31`. Use it in the keys of daily tallies. */
  async today(): Promise<string> {
    return valuesOf(await this.#call({ today: null })).value() as string;
  }

  /** Has the device's days begin at the midnight of a zone so many minutes east of UTC, across launches too. */
  async setUtcOffset(minutes: number): Promise<void> {
    await this.#call({ setUtcOffset: minutes });
  }

  async #call(call: Call, signal?: AbortSignal): Promise<Answer> {
    if (this.#closed) throw new DriftwoodError(CLOSED);
    return this.#connection.call(call, signal);
  }

  async #write(writes: readonly AnyWrite[]): Promise<number> {
    if (!Array.isArray(writes)) throw invalid("`write` takes an array of writes");
    return (await this.#call({ write: Array.from(writes, tagWrite) })).json as number;
  }

  #unlisten({ id, generation }: { id: number; generation: number }): void {
    if (generation === this.#connection.generation) this.#call({ unlisten: id }).catch(() => undefined);
  }

  async *#syncsAfter(
    ended: Promise<{ number: number; generation: number } | undefined>,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<SyncReport | DriftwoodError, void> {
    let last = await ended;
    for (;;) {
      const answer = await this.#wait(signal, () => {
        return this.#call({ syncAfter: last?.generation === this.#connection.generation ? last.number : 0 }, signal);
      });
      if (!answer) return;
      const synced = answer.json as Synced;
      last = { number: synced.number, generation: this.#connection.generation };
      yield "error" in synced ? new DriftwoodError(synced.error) : synced.report;
    }
  }

  /** A stream's next answer, or none once it has ended. If the engine is replaced meanwhile, it asks again. */
  async #wait(signal: AbortSignal | undefined, ask: () => Promise<Answer>): Promise<Answer | undefined> {
    while (!signal?.aborted) {
      const { generation } = this.#connection;
      let abort = (): void => undefined;
      const aborted = new Promise<undefined>((resolve) => (abort = resolve.bind(null, undefined)));
      signal?.addEventListener("abort", abort);
      try {
        return await Promise.race([ask(), aborted]);
      } catch (error) {
        if (this.#closed) break;
        if (generation === this.#connection.generation) throw error;
      } finally {
        signal?.removeEventListener("abort", abort);
      }
    }
    return undefined;
  }
}

function signalOf(until: Until): AbortSignal | undefined {
  checkFields(until, "the last argument", ["signal"]);
  return until.signal;
}

function tagWrite(write: AnyWrite): TaggedWrite {
  checkWrite(write);
  const { operation, variable, key, number, columns = {} } = write;
  return {
    operation,
    variable,
    key: operation === "insertRow" ? [] : tagKey(key),
    number: tag(number === undefined ? (operation === "add" ? 1 : null) : number),
    columns: tagColumns(columns),
  };
}

function tagColumns(columns: object): Record<string, Tagged> {
  checkObject(columns, "a row");
  return Object.fromEntries(Object.entries(columns).map(([column, it]) => [column, tag(it)]));
}

function valuesOf(answer: Answer): Reader {
  return new Reader(answer.values ?? new Uint8Array());
}

function rowsOf(answer: Answer): Promise<Record<string, Value>[]> {
  const { columns, count } = answer.json as { columns: string[]; count: number };
  return valuesOf(answer).rows(columns, count);
}

/** JSON would turn what is not finite into no limit at all. */
function whole(limit: number | undefined): number | undefined {
  if (limit === undefined || Number.isSafeInteger(limit)) return limit;
  throw invalid(`the limit ${String(limit)} is no whole number`);
}
