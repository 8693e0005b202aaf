// Carries out the commands that player.rs lists, in Node or in a page.

import { type Change, Device, DriftwoodError, type Options, type SyncReport } from "driftwood";

import type { App } from "./app-types.js";

type Ad = App["ads"]["row"];

const TAG: App["tags"]["row"] = {
  a: true,
  b: -(2n ** 62n),
  c: 1.5,
  d: "é🎮",
  e: new Uint8Array([0, 255]),
  f: "1969-12-31",
  g: "2027-01-31T08:30:00.000001Z",
  h: "-12.5",
  i: "0.1234567890123456789012345678901234567891",
  j: "00112233-4455-6677-8899-aabbccddeeff",
};

const hex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const show = (ads: Ad[]) => ads.map((ad) => `${ad.id}:${hex(ad.payload)}`).join(" ");
const exactly = (value: unknown) => JSON.stringify(value, (_, it) => (typeof it === "bigint" ? `${it}n` : it));

function expect(found: unknown, expected: unknown) {
  if (exactly(found) !== exactly(expected)) throw new Error(`${exactly(found)} is not ${exactly(expected)}`);
}

function showOutcome(outcome: unknown): string {
  if (outcome instanceof DriftwoodError) return outcome.kind;
  if (outcome instanceof Error) throw outcome;
  const { safe, current } = outcome as SyncReport;
  return safe && current ? "done" : "unfinished";
}

async function each<T>(stream: AsyncIterable<T>, take: (item: T) => void) {
  for await (const item of stream) take(item);
}

export class Commands {
  #options: Options;
  #device!: Device<App>;
  #streams: Promise<void>[] = [];
  #mirror = new Map<bigint, Ad>();
  #asked = "nothing";
  #told = "nothing";

  constructor(options: Options) {
    this.#options = options;
  }

  async run(line: string): Promise<string> {
    const [command, ...words] = line.split(" ");
    try {
      return `${(await this[command as "add"](words[0], words[1])) ?? "ok"}`;
    } catch (error) {
      return showOutcome(error);
    }
  }

  async example() {
    const phone = await Device.open<App>({ ...this.#options, name: "example" });
    await phone.subscribe("ads");
    for await (const { added } of phone.changes("ads")) {
      if (added.length === 0) continue;
      await phone.add("impressions", [added[0].id]);
      return `Showed ad ${added[0].id}, which is ${(await phone.sync()).safe ? "safe" : "saved"}.`;
    }
  }

  async open() {
    const device = (this.#device = await this.#open());
    await device.subscribe("ads");
    const apply = ({ isReset, removed, added }: Change<Ad>) => {
      if (isReset) this.#mirror.clear();
      for (const ad of removed) this.#mirror.delete(ad.id);
      for (const ad of added) this.#mirror.set(ad.id, ad);
    };
    this.#streams = [each(device.changes("ads"), apply), each(device.syncs(), (it) => (this.#told = showOutcome(it)))];
  }

  async close() {
    await this.#device.close();
    await Promise.all(this.#streams);
  }

  async intrude() {
    await (await this.#open()).close();
  }

  add(variable: string, key: string) {
    return this.#device.add(variable as "impressions", [Number(key)]);
  }

  token(token: string) {
    return this.#device.setToken(token);
  }

  async today(minutes: string) {
    await this.#device.setUtcOffset(Number(minutes));
    return Date.parse(await this.#device.today()) / 86_400_000;
  }

  edge(url: string) {
    return this.#device.setEdges([url]);
  }

  ask() {
    this.#asked = "pending";
    const device = this.#device;
    const note = (outcome: unknown) => device === this.#device && (this.#asked = showOutcome(outcome));
    device.sync().then(note, note);
  }

  outcome() {
    return this.#asked;
  }

  told() {
    return this.#told;
  }

  async status() {
    const { saved, safe, writers } = await this.#device.status();
    return `${saved} ${safe} ${writers}`;
  }

  async rows() {
    const rows: Ad[] = [];
    while (rows.length < (await this.#device.count("ads"))) {
      rows.push(...(await this.#device.rows("ads", { after: rows.at(-1), limit: 50 })));
    }
    return show(rows);
  }

  heard() {
    return show([...this.#mirror.values()].sort((a, b) => Number(a.id - b.id)));
  }

  async undelivered() {
    const writes = (await this.#device.undelivered()).filter((it) => it.reason !== "in_doubt");
    return writes.map((it) => [it.write, it.reason, it.operation, it.variable, it.number, ...it.key].join(":")).join(" ");
  }

  discard(write: string) {
    return this.#device.discard(Number(write));
  }

  async real(number: string) {
    await this.#device.insertRow("gauge", { id: 1, level: Number(number) });
  }

  async kinds() {
    const [device, { a, b, c, d, e, f, i, j }] = [this.#device, TAG];
    await device.subscribe("tags");
    await device.write([
      { operation: "insert", variable: "tags", key: [a, b, c, d, e, f, "2027-01-31T09:30:00.000001+01:00", "-12.50", i, j] },
      { operation: "insert", variable: "online", key: [1] },
      { operation: "insert", variable: "online", key: [2n] },
    ]);
    await device.remove("online", [1]);
    await device.offer("best", [1], 42);
    expect([await device.rows("tags", { key: [true] }), await device.rows("tags", { key: [false] })], [[TAG], []]);
    expect([await device.value("best", [1]), await device.value("best", [2])], [42n, null]);
    expect([await device.value("online", [1]), await device.value("online", [2])], [false, true]);
    expect(await device.query("SELECT d FROM tags WHERE j = $1 AND c < $2", [j, 1.75]), [{ d }]);
    await device.subscribe("best");
    expect(await device.waitFor("SELECT score FROM best WHERE score >= $1", [42]), [{ score: 42n }]);
    const unreached = { signal: AbortSignal.timeout(50) };
    expect(await device.waitFor("SELECT score FROM best WHERE score >= $1", [43], unreached), []);
    await device.unsubscribe("tags");
    const { author, note } = await device.insertRow("notes", { id: 1, note: "leak" });
    await device.write([
      { operation: "insertRow", variable: "notes", columns: { id: 2 } },
      { operation: "offer", variable: "best", key: [1], number: 41 },
    ]);
    await device.updateRow("notes", [1], { note: null, stars: 5 });
    await device.deleteRow("notes", [2]);
    expect([note, await device.rows("notes")], ["leak", [{ id: 1n, author, note: null, stars: 5n }]]);
  }

  #open() {
    return Device.open<App>({ ...this.#options, syncIntervalMs: 0, patienceMs: 600_000 });
  }
}
