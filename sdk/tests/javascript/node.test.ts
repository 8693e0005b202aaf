// What the shared scenario leaves out, in Node. Each `@ts-expect-error` also tests the generated types.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Device, type Options } from "driftwood";

import type { App } from "./app-types.js";
import { APP, Cluster, range, scratch, until } from "./cluster.js";

const cluster = await Cluster.start(3);
await cluster.putCampaigns(range(1, 10), 5000);
after(() => cluster.stop());

function options(subject: string): Options {
  return { folder: join(scratch(), "device"), app: APP, ca: cluster.ca, edges: cluster.urls, token: cluster.token(subject), syncIntervalMs: 0 };
}

test("integers, decimals, times and bytes arrive exactly, at another device too", async () => {
  const [writer, reader] = [await Device.open<App>(options("writer")), await Device.open<App>(options("reader"))];
  const j = "00112233-4455-6677-8899-aabbccddeeff";
  const rows: App["tags"]["row"][] = [
    { a: false, b: -(2n ** 63n), c: 5e-324, d: "\uFEFFa", e: new Uint8Array(), f: "0001-01-01", g: "1969-12-31T23:59:59.999999Z", h: "-9999.99", i: "0.1", j },
    { a: true, b: 2n ** 63n - 1n, c: 0.1 + 0.2, d: "", e: Uint8Array.from(range(0, 255)), f: "9999-12-31", g: "2027-01-31T08:30:00.25Z", h: "0", i: "9007199254740993", j },
  ];
  for (const { a, b, c, d, e, f, g, h, i } of rows) {
    await writer.insert("tags", a ? [a, b, c, d, Buffer.from(e), f, new Date(g), h, BigInt(i), j] : [a, b, c, d, e, f, g, h, i, j]);
  }
  assert((await writer.sync()).safe);
  await reader.subscribe("tags");
  await until(async () => (await reader.sync()).current && (await reader.count("tags")) === 2);
  assert.deepEqual(await reader.rows("tags"), rows);
  await Promise.all([writer.close(), reader.close()]);
});

test("what would not arrive exactly is refused, and nothing of its write is saved", async () => {
  const phone = await Device.open<App>(options("careless"));
  await phone.subscribe("ads");
  const calls = [
    phone.add("impressions", [2 ** 53]),
    phone.add("impressions", [2n ** 63n]),
    phone.add("impressions", [1], 1.5),
    phone.add("impressions", [1], NaN),
    phone.rows("ads", { limit: -1 }),
    phone.rows("ads", { limit: NaN }),
    phone.setEdges(["http://127.0.0.1:1"]),
    phone.insertRow("notes", { id: 1, note: "🎮".slice(1) }),
    // @ts-expect-error: it is called `number`
    phone.write([{ operation: "add", variable: "impressions", key: [1], amount: 3 }]),
    // @ts-expect-error: an insert takes no number
    phone.write([{ operation: "insert", variable: "online", key: [1], number: 3 }]),
    // @ts-expect-error: the key is among the columns
    phone.write([{ operation: "insertRow", variable: "notes", key: [1], columns: { id: 2 } }]),
    // @ts-expect-error: this is no write
    phone.write([null]),
    // @ts-expect-error: these are no writes
    phone.write(null),
    // @ts-expect-error: this is no row
    phone.insertRow("notes", new Map([["id", 1]])),
    // @ts-expect-error: no such field
    phone.rows("ads", { limits: 1 }),
    // @ts-expect-error: no such field
    phone.waitFor("SELECT id FROM ads", [], { timeout: 1 }),
    // @ts-expect-error: no such option
    Device.open({ ...options("a"), syncInterval: 1 }),
    Device.open({ ...options("a"), diskBytesMax: NaN }),
    // @ts-expect-error: a key's type
    phone.add("impressions", ["1"]),
    // @ts-expect-error: a key is an array
    phone.add("impressions", 1),
    // @ts-expect-error: a key's length
    phone.add("impressions", [1, 2, 3]),
    // @ts-expect-error: this is no value
    phone.add("impressions", [undefined]),
    // @ts-expect-error: a view takes no write
    phone.add("ads", [1]),
    // @ts-expect-error: not a set
    phone.insert("impressions", [1]),
    // @ts-expect-error: no such name
    phone.rows("adds"),
    // @ts-expect-error: no such column
    phone.rows("ads", { after: { identity: 1n } }),
    phone.write([
      { operation: "add", variable: "impressions", key: [1] },
      // @ts-expect-error: an offer needs its number
      { operation: "offer", variable: "best", key: [1] },
    ]),
  ];
  await Promise.all(calls.map((call, index) => assert.rejects(call, { name: "DriftwoodError", kind: "Invalid" }, `call ${index}`)));
  assert.equal((await phone.status()).saved, 0);
  await phone.close();
  await assert.rejects(phone.status(), { kind: "Closed" });
  await assert.rejects(Device.open({ ...options("a"), app: "CREATE" }), { kind: "Invalid", message: /SQL file/ });
  await assert.rejects(Device.open({ ...options("a"), folder: undefined }), { kind: "Invalid", message: /`folder`/ });
});

test("calls take effect in order, and closing waits for them", async () => {
  const settings = options("hasty");
  const phone = await Device.open<App>(settings);
  const saved = Promise.all(range(1, 50).map(() => phone.add("impressions", [2])));
  await phone.close();
  assert.deepEqual(await saved, range(1, 50));
  const again = await Device.open<App>(settings);
  assert.equal(await again.value("impressions", [2]), 50n);
  await again.close();
});

test("a device syncs unasked, and a signal ends a stream that waits", async () => {
  const phone = await Device.open<App>({ ...options("idle"), syncIntervalMs: 50 });
  const controller = new AbortController();
  const changes = phone.changes("ads", { signal: controller.signal });
  await phone.subscribe("ads");
  await phone.add("impressions", [3], 7);
  await cluster.expectCount(3, 7);
  await until(async () => (await phone.count("ads")) === 10);
  assert.equal((await changes.next()).value?.added.length, 10);
  const waiting = changes.next();
  controller.abort();
  assert((await waiting).done);
  await phone.close();
});

test("a program ends when it awaits nothing, though its device is open and syncing", () => {
  const settings = { ...options("brief"), edges: [], syncIntervalMs: 10 };
  const program = `import { Device } from "driftwood";
    const [phone, controller] = [await Device.open(${JSON.stringify(settings)}), new AbortController()];
    const idle = await Device.open(${JSON.stringify(options("idle"))});
    const waiting = idle.syncs({ signal: controller.signal }).next();
    console.log(await phone.add("impressions", [1]));
    controller.abort();
    await waiting;`;
  assert.equal(execFileSync("node", ["--input-type=module", "-e", program], { encoding: "utf8", timeout: 60_000 }), "1\n");
});

test("the generator says what is wrong with a SQL file", () => {
  const file = join(scratch(), "wrong.sql");
  writeFileSync(file, "CREATE VIEW v AS SELECT a FROM nowhere;");
  const { status, stdout, stderr } = spawnSync("node_modules/.bin/driftwood-types", [file], { encoding: "utf8" });
  assert.deepEqual([status, stdout], [1, ""]);
  assert.match(stderr, /nowhere/);
});

test("a return of 5,000 impressions counts once though the first edge has died", async () => {
  const phone = await Device.open<App>(options("traveller"));
  await phone.subscribe("ads");
  await phone.sync();
  for (let hundreds = 0; hundreds < 50; hundreds++) {
    await phone.write(range(1, 100).map(() => ({ operation: "add", variable: "impressions", key: [7] })));
  }
  cluster.killFirstEdge();
  await until(async () => (await phone.sync()).safe);
  await cluster.expectCount(7, 5000);
  assert.deepEqual((await phone.rows("ads")).map((ad) => Number(ad.id)), [1, 2, 3, 4, 5, 6, 8, 9, 10]);
  await phone.close();
});
