// The fields of each object that an application gives. One that is misspelt must not pass for one left out.

import { invalid } from "./error.js";
import type { Operation, Options } from "./types.js";

const OPTION_NAMES: Record<keyof Options, null> = {
  app: null,
  edges: null,
  token: null,
  name: null,
  persist: null,
  folder: null,
  ca: null,
  witnessFolder: null,
  proxy: null,
  syncIntervalMs: null,
  patienceMs: null,
  diskBytesMax: null,
  role: null,
  learnsEdges: null,
};

/** Besides `operation` and `variable`. */
const OF_WRITES: Record<Operation, string[]> = {
  add: ["key", "number"],
  offer: ["key", "number"],
  insert: ["key"],
  remove: ["key"],
  insertRow: ["columns"],
  updateRow: ["key", "columns"],
  deleteRow: ["key"],
};

export function checkOptions(options: unknown): void {
  checkFields(options, "the options", Object.keys(OPTION_NAMES));
  for (const [name, it] of Object.entries(options)) {
    // JSON would turn it into no value at all.
    if (typeof it === "number" && !Number.isFinite(it)) throw invalid(`the option \`${name}\` must be finite`);
  }
}

export function checkWrite(write: unknown): void {
  checkObject(write, "a write");
  const operation = String((write as { operation?: unknown }).operation);
  if (!Object.hasOwn(OF_WRITES, operation)) {
    throw invalid(`\`${operation}\` is no operation; give one of ${Object.keys(OF_WRITES).join(", ")}`);
  }
  checkFields(write, `a write with \`${operation}\``, ["operation", "variable", ...OF_WRITES[operation as Operation]]);
}

export function checkFields(given: unknown, what: string, names: string[]): asserts given is object {
  checkObject(given, what);
  const stray = Object.entries(given).find(([name, it]) => it !== undefined && !names.includes(name));
  if (stray) throw invalid(`there is no field \`${stray[0]}\` in ${what}; the fields are ${names.join(", ")}`);
}

/** A `Map`, say, would pass for an object with no fields. */
export function checkObject(given: unknown, what: string): asserts given is object {
  if (Object.prototype.toString.call(given) !== "[object Object]") throw invalid(`${what} must be a plain object`);
}
