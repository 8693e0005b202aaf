// The edge's HTTP API. The token lives for as long as this tab does, and goes only to this edge.

const TOKEN = "driftwood-token";

export const session = {
  token: () => sessionStorage.getItem(TOKEN),
  open: (token) => sessionStorage.setItem(TOKEN, token.trim()),
  close: () => sessionStorage.removeItem(TOKEN),
};

export class Refusal extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export async function call(path, body) {
  const response = await fetch(`../v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${session.token()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(20_000),
  });
  const answer = JSON.parse(await response.text(), keepLargeIntegers);
  if (!response.ok) throw new Refusal(answer.error);
  return answer;
}

// A BIGINT may not fit a JavaScript number, so it is kept as its digits.
function keepLargeIntegers(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context ? JSON.rawJSON(context.source) : value;
}

/** The JSON for what was typed into a field of `column`. The edge checks its type. */
export function typed(column, text) {
  if (column.type === "TEXT" || column.type === "BYTEA") return text;
  try {
    return JSON.parse(text, keepLargeIntegers);
  } catch {
    return text;
  }
}
