// A live view for React.

import { useEffect, useState } from "react";

import type { Device } from "./device.js";
import { DriftwoodError, failureOf } from "./error.js";
import type { Name, Schema } from "./types.js";

export interface Live<Row> {
  /** In order. `undefined` until they have first been read, which needs no network. */
  rows?: Row[];
  /** Why they cannot be read. It tries again after each sync. */
  error?: DriftwoodError;
}

/** Subscribes to a variable or view, and renders again whenever its rows change. */
export function useRows<S extends Schema, N extends Name<S>>(device: Device<S> | undefined, name: N): Live<S[N]["row"]> {
  const [state, setState] = useState<{ device: Device<S>; name: N; live: Live<S[N]["row"]> }>();
  useEffect(() => {
    if (!device) return;
    const controller = new AbortController();
    const { signal } = controller;
    const show = (live: Live<S[N]["row"]>) => {
      if (!signal.aborted) setState({ device, name, live });
    };
    const showError = (error: unknown) => {
      show({ error: new DriftwoodError(failureOf(error)) });
    };
    const follow = async () => {
      await device.subscribe(name);
      // Only the device knows the order of rows. A new listener's first change has all of them, and
      // stands for whatever else has happened meanwhile.
      while (!signal.aborted) {
        const changes = device.changes(name, { signal });
        const first = await changes.next();
        if (first.done) return;
        show({ rows: first.value.added });
        if ((await changes.next()).done) return;
        await changes.return();
      }
    };
    const persevere = async () => {
      for (;;) {
        // Begun first, so that a sync which ends meanwhile is not missed.
        const syncs = device.syncs({ signal });
        try {
          await follow();
          return;
        } catch (error) {
          showError(error);
        }
        if ((await syncs.next()).done) return;
        await syncs.return();
      }
    };
    persevere().catch(showError);
    return controller.abort.bind(controller, undefined);
  }, [device, name]);
  // The rows of another view, or of another device, must not show for even one render.
  return state && state.device === device && state.name === name ? state.live : {};
}
