// The edge's HTTP API, as one token may use it.

/** @typedef {import("openapi").components["schemas"]} Api */
/** @typedef {null | boolean | number | bigint | string} Value */
/** @typedef {Record<string, Value>} Row */
/**
 * @typedef {object} Replies What each route gives.
 * @property {Api["Survey"]} cluster
 * @property {Api["EdgeList"]} edges
 * @property {Api["Graph"]} graph
 * @property {Omit<Api["Page"], "rows"> & { rows: Row[] }} read
 * @property {Api["Schema"]} schema
 * @property {Api["Whoami"]} whoami
 * @property {Api["Why"]} why
 */

const REQUEST_MS_MAX = 30_000;

/** The edge answered with an error. */
export class Refusal extends Error {
  /** @param {Api["ErrorDetail"]} detail */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** No answer came from the edge. Any error but this and a `Refusal` is the console's own. */
export class Unreachable extends Error {}

export class Edge {
  #token;
  #onUnauthorized;

  /**
   * @param {string} token
   * @param {(reason: string) => void} onUnauthorized
   */
  constructor(token, onUnauthorized) {
    this.#token = token;
    this.#onUnauthorized = onUnauthorized;
  }

  /**
   * @template {keyof Replies} Route
   * @param {Route} route
   * @param {AbortSignal} signal
   * @param {object} [body]
   * @returns {Promise<Replies[Route]>}
   */
  async call(route, signal, body) {
    const request = new Request(`../v1/${route}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${this.#token}` },
      body: body && toJson(body),
      cache: "no-store",
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_MS_MAX)]),
    });
    let response, text;
    try {
      response = await fetch(request);
      text = await response.text();
    } catch {
      throw new Unreachable("no answer came");
    }
    signal.throwIfAborted();
    const isJson = response.headers.get("content-type")?.startsWith("application/json");
    const answer = isJson ? fromJson(text) : null;
    if (response.ok && answer) return answer;
    // A proxy answers for an edge that is down, and not in the edge's format.
    if (!answer?.error?.code) throw new Unreachable(`the answer was HTTP ${response.status}`);
    if (answer.error.code === "unauthorized") this.#onUnauthorized(answer.error.message);
    throw new Refusal(answer.error);
  }
}

/**
 * Integers that a JavaScript number would round become `bigint`s.
 * @param {string} text
 */
function fromJson(text) {
  /** @type {(key: string, value: unknown, context?: { source: string }) => unknown} */
  const revive = (_, value, context) => {
    if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
    if (!context) throw new Error("this browser is too old to read large numbers exactly");
    return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
  };
  return JSON.parse(text, revive);
}

/** @param {unknown} value */
export function toJson(value) {
  // @ts-expect-error TypeScript does not know of JSON.rawJSON yet.
  return JSON.stringify(value, (_, it) => (typeof it === "bigint" ? JSON.rawJSON(String(it)) : it));
}

/**
 * The value that was typed into a field of `column`. The edge checks its type.
 * @param {Api["ColumnSchema"]} column
 * @param {string} text
 * @returns {Value}
 */
export function typed(column, text) {
  if (!["BOOLEAN", "BIGINT", "DOUBLE PRECISION"].includes(column.type)) return text;
  try {
    return fromJson(text.toLowerCase());
  } catch {
    return text;
  }
}
