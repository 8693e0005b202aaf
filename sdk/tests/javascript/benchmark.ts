// A browser beside the native library, on 40,000 campaigns. docs/building/javascript.md says how to run it.

import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { brotliCompressSync, gzipSync } from "node:zlib";

import { Device, type Options } from "driftwood";

import type { App } from "./app-types.js";
import { Browser, serveSite } from "./browsers.js";
import { APP, Cluster, range, scratch } from "./cluster.js";

const [CAMPAIGNS, EDITED, IMPRESSIONS, PAYLOAD_BYTES, ROUNDS] = [40_000, 8000, 5000, 200, 3];

type Step = "install" | "write" | "return" | "open";
type Figures = Record<string, number>;

/** Runs in a page and in Node, so it uses nothing from outside itself. */
async function play(step: Step, options: Options, campaigns: number, impressions: number): Promise<Figures> {
  const figures: Figures = {};
  let [lastBeat, longestTaskMs] = [performance.now(), 0];
  const beats = setInterval(() => {
    longestTaskMs = Math.max(longestTaskMs, performance.now() - lastBeat);
    lastBeat = performance.now();
  }, 1);
  const time = async <T>(name: string, call: () => Promise<T>) => {
    const began = performance.now();
    const outcome = await call();
    figures[name] = performance.now() - began;
    return outcome;
  };
  const phone = await time(step === "open" ? "open" : "", () => kit.Device.open<App>(options));
  await phone.subscribe("ads");
  if (step === "write") {
    for (let hundreds = 1; hundreds < impressions / 100; hundreds++) {
      const key = (index: number) => [1 + (((hundreds * 100 + index) ** 2) % 1999)] as const;
      await phone.write(Array.from({ length: 100 }, (_, index) => ({ operation: "add", variable: "impressions", key: key(index) })));
    }
    await time("100 writes", async () => {
      for (let index = 0; index < 100; index++) await phone.add("impressions", [campaigns]);
    });
  } else if (step !== "open") {
    const report = await time(step, () => phone.sync());
    if (!report.safe || !report.current) throw new Error(JSON.stringify(report));
    figures[`${step}, KB down`] = report.bytesDown / 1000;
  }
  const rows = await time(step === "open" ? "read all rows" : "", () => phone.rows("ads"));
  if (rows.length !== campaigns) throw new Error(`${rows.length} rows`);
  await phone.close();
  clearInterval(beats);
  delete figures[""];
  return { ...figures, [`${step}, longest task`]: longestTaskMs };
}

const dist = "node_modules/driftwood/dist";
const files = readdirSync(dist).filter((name) => /\.(js|wasm)$/.test(name)).map((name) => readFileSync(join(dist, name)));
const kilobytes = (compress: (bytes: Buffer) => Buffer) => Math.round(files.reduce((sum, it) => sum + compress(it).length, 0) / 1000);
console.log(`${kilobytes((it) => it)} KB, ${kilobytes(gzipSync)} with gzip, ${kilobytes(brotliCompressSync)} with Brotli`);

Object.assign(globalThis, { kit: { Device } });
const [cluster, site] = [await Cluster.start(3), await serveSite()];
await cluster.putCampaigns(range(1, CAMPAIGNS), 1_000_000, PAYLOAD_BYTES);
const platforms = ["node", ...process.argv.slice(2)];
const browsers = new Map<string, Browser>();
for (const name of platforms.slice(1)) browsers.set(name, await Browser.launch(name, join(scratch(), "profile")));
const table: Record<string, Record<string, string>> = {};

for (const round of range(1, ROUNDS)) {
  const folder = join(scratch(), "device");
  for (const step of ["install", "write", "return", "open"] as const) {
    if (step === "return") await cluster.putCampaigns(range(round * EDITED, (round + 1) * EDITED - 1), 1_000_000 + round, PAYLOAD_BYTES);
    // They take turns to go first, since the first waits for the edge to make the pack.
    for (const platform of platforms.map((_, index) => platforms[(index + round) % platforms.length])) {
      const name = `${platform}-${round}`;
      const common = { name, app: APP, token: cluster.token(name), syncIntervalMs: 0 };
      const page = await browsers.get(platform)?.tab(site.url);
      const figures = page
        ? await page.evaluate(play, step, { ...common, edges: cluster.plainUrls }, CAMPAIGNS, IMPRESSIONS)
        : await play(step, { ...common, edges: cluster.urls, ca: cluster.ca, folder }, CAMPAIGNS, IMPRESSIONS);
      await page?.close();
      for (const [figure, value] of Object.entries(figures)) {
        const row = (table[figure] ??= {});
        row[platform] = `${row[platform] ?? ""} ${Math.round(value)}`.trim();
      }
    }
  }
}
await cluster.expectCount(CAMPAIGNS, 100 * ROUNDS * platforms.length);
console.log("In milliseconds, for each round:");
console.table(table);
site.close();
await Promise.all([cluster.stop(), ...Array.from(browsers.values(), (browser) => browser.kill())]);
