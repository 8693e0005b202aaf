// Writes to a table that devices write, in Node and in browsers. docs/reference/lab.md says how to run it.

import { join } from "node:path";

import { Device, type Options } from "driftwood";

import type { App } from "./app-types.js";
import { Browser, serveSite } from "./browsers.js";
import { APP, Cluster, range, scratch } from "./cluster.js";

const [ROWS, REQUEST_ROWS] = [Number(process.env.ROWS ?? 200_000), 2000];

type Figures = Record<string, number>;

/** Runs in a page and in Node, so it uses nothing from outside itself. It leaves the table as it was. */
async function play(size: number, options: Options, rows: number): Promise<Figures> {
  const [figures, callRows, repeats]: [Figures, number, number] = [{}, 1000, size === 1 ? 100 : 1];
  const time = async <T>(name: string, call: () => Promise<T>, times = 1) => {
    const began = performance.now();
    const outcome = await call();
    figures[name] = (performance.now() - began) / times;
    return outcome;
  };
  const phone = await time(size === 1000 ? "open" : "", () => kit.Device.open<App>(options));
  const sync = async () => {
    for (let report = await phone.sync(); !report.safe || !report.current; ) report = await phone.sync();
  };
  await phone.subscribe("notes");
  await time(size === 1 ? "first sync" : "sync, nothing new", sync);
  const ids = Array.from({ length: size * repeats }, () => rows + Math.floor(Math.random() * 2 ** 52));
  const writes = {
    insert: (id: number) => ({ operation: "insertRow", variable: "notes", columns: { id, note: "n".repeat(id % 200) } }) as const,
    update: (id: number) => ({ operation: "updateRow", variable: "notes", key: [id], columns: { stars: 5 } }) as const,
    delete: (id: number) => ({ operation: "deleteRow", variable: "notes", key: [id] }) as const,
  };
  for (const [verb, write] of Object.entries(writes)) {
    const step = Math.min(size, callRows);
    const writeAll = async () => {
      for (let at = 0; at < ids.length; at += step) await phone.write(ids.slice(at, at + step).map((id) => write(id)));
    };
    await time(`${verb} ${size}`, writeAll, repeats);
    await time(`sync after ${verb} ${ids.length}`, sync);
    const all = await time(verb === "delete" ? "read all" : "", () => phone.rows("notes"));
    const starred = all.filter((row) => row.stars === 5n).length;
    if (all.length !== rows + (verb === "delete" ? 0 : ids.length) || starred !== (verb === "update" ? ids.length : 0)) {
      throw new Error(`${all.length} rows, of which ${starred} are updated`);
    }
  }
  await phone.close();
  delete figures[""];
  return figures;
}

Object.assign(globalThis, { kit: { Device } });
const [site, table] = [await serveSite(), {} as Record<string, Figures>];
for (const platform of ["node", ...process.argv.slice(2)]) {
  // A deleted row keeps its key, so each platform has a cluster of its own.
  const cluster = await Cluster.start(3);
  for (let from = 0; from < ROWS; from += REQUEST_ROWS) {
    const rows = range(from, Math.min(ROWS, from + REQUEST_ROWS) - 1).map((id) => ({ id, note: "n".repeat(id % 200) }));
    await cluster.write(rows.map((row) => ({ op: "insert", variable: "notes", row })));
  }
  const browser = platform === "node" ? undefined : await Browser.launch(platform, join(scratch(), "profile"));
  const common = { name: platform, app: APP, token: cluster.token(platform, "operator"), syncIntervalMs: 0, patienceMs: 600_000 };
  const [folder, page] = [join(scratch(), "device"), await browser?.tab(site.url)];
  for (const size of [1, 1000, 100_000].filter((it) => it <= ROWS)) {
    const figures = page
      ? await page.evaluate(play, size, { ...common, edges: cluster.plainUrls }, ROWS)
      : await play(size, { ...common, edges: cluster.urls, ca: cluster.ca, folder }, ROWS);
    for (const [figure, value] of Object.entries(figures)) (table[figure] ??= {})[platform] = Number(value.toFixed(1));
  }
  await Promise.all([cluster.stop(), browser?.kill()]);
}
console.log("In milliseconds:");
console.table(table);
site.close();
