// The page that the tests drive. It only puts things where they can reach them.

import { Device, DriftwoodError } from "driftwood";
import { useRows } from "driftwood/react";
import { createElement, StrictMode } from "react";
import { createRoot } from "react-dom/client";

import type { App } from "./app-types.js";
import { Commands } from "./commands.js";

function Ads({ phone }: { phone: Device<App> }) {
  const { rows, error } = useRows(phone, "ads");
  return error?.kind ?? rows?.map((ad) => ad.id).join(" ") ?? "loading";
}

const kit = {
  Device,
  Commands,
  render(phone: Device<App>) {
    createRoot(document.getElementById("root") as Element).render(createElement(StrictMode, null, createElement(Ads, { phone })));
  },
  /** The kind of error that `call` ends in. */
  kindOf: (call: Promise<unknown>) => call.then(() => "none", (error) => (error instanceof DriftwoodError ? error.kind : `${error}`)),
};

declare global {
  const kit: Kit;
  var phone: Device<App>;
  var commands: Commands;
}
type Kit = typeof kit;

Object.assign(globalThis, { kit });
