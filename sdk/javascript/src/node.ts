// The package in Node, on the native library.

import { createRequire } from "node:module";

import type { Connection, Settings } from "./calls.js";
import { type Device as Opened, opener } from "./device.js";
import { invalid } from "./error.js";
import { type Engine, Host, type OnAnswer } from "./host.js";
import type { Schema, Untyped } from "./types.js";

export { DriftwoodError, type ErrorKind } from "./error.js";
export type * from "./types.js";
export type Device<S extends Schema = Untyped> = Opened<S>;
export const Device = opener(connect);

function startAddon(onAnswer: OnAnswer): Engine {
  const file = `./driftwood.${process.platform}-${process.arch}.node`;
  let addon;
  try {
    addon = createRequire(import.meta.url)(file) as { Engine: new (onAnswer: OnAnswer) => Pick<Engine, "send"> };
  } catch (error) {
    throw invalid(`cannot load ${file}; build the package on this platform (${String(error)})`);
  }
  const engine = new addon.Engine(onAnswer);
  return { send: engine.send.bind(engine), drop: () => undefined };
}

async function connect(settings: Settings): Promise<Connection> {
  const host = new Host(startAddon);
  const call: Connection["call"] = async (call, signal) => {
    // The addon's threads do not keep Node running, but a call that is awaited must.
    const keepAlive = setInterval(() => undefined, 2 ** 30);
    const letGo = clearInterval.bind(null, keepAlive);
    signal?.addEventListener("abort", letGo);
    try {
      return await host.call(call);
    } finally {
      signal?.removeEventListener("abort", letGo);
      letGo();
    }
  };
  const version = (await call({ open: settings })).json as string;
  return { call, generation: 0, version, persistent: Promise.resolve(true) };
}
