// `driftwood cluster up`, as a developer runs it, with Pinecrest's campaigns.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import https from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

export const DRIFTWOOD = process.env.DRIFTWOOD ?? "driftwood";
export const APP = readFileSync("app.sql", "utf8");

const PATIENCE_MS = 60_000;

export async function until(holds: () => unknown, describe = () => String(holds)) {
  for (const ends = Date.now() + PATIENCE_MS; !(await holds()); await sleep(20)) {
    assert(Date.now() < ends, `it never came about: ${describe()}`);
  }
}

let scratches: string | undefined;

export function scratch(): string {
  if (!scratches) {
    const folder = (scratches = mkdtempSync(join(tmpdir(), "driftwood-")));
    process.on("exit", () => rmSync(folder, { recursive: true, force: true, maxRetries: 5 }));
  }
  return mkdtempSync(join(scratches, "part-"));
}

/** Starts a program that gets SIGTERM if this process dies, and gives the first line that it prints. */
export async function start(words: string[], env: Record<string, string> = {}): Promise<[ChildProcess, string]> {
  const child = spawn("setpriv", ["--pdeathsig", "TERM", ...words], {
    stdio: ["ignore", "pipe", "inherit"],
    env: { ...process.env, ...env },
  });
  const lines = createInterface({ input: child.stdout });
  const [line] = await Promise.race([once(lines, "line"), once(lines, "close")]);
  assert(line, `${words.join(" ")} has ended`);
  return [child, line];
}

export async function stop(child: ChildProcess) {
  if (child.kill()) await once(child, "exit");
}

export class Cluster {
  readonly ca: string;
  readonly #operator: string;

  private constructor(
    readonly folder: string,
    private readonly up: ChildProcess,
    readonly edges: { url: string; process: number }[],
  ) {
    this.ca = readFileSync(join(folder, "ca.pem"), "utf8");
    this.#operator = this.token("operator", "operator");
  }

  static async start(edges: number, env?: Record<string, string>): Promise<Cluster> {
    const folder = join(scratch(), "cluster");
    const [up, ready] = await start([DRIFTWOOD, "cluster", "up", "app.sql", "--json", `--edges=${edges}`, `--cluster=${folder}`], env);
    const cluster = new Cluster(folder, up, JSON.parse(ready).edges);
    await cluster.write([{ op: "insert", variable: "contracts", row: { id: 1, active: true } }]);
    return cluster;
  }

  get urls(): string[] {
    return this.edges.map((edge) => edge.url);
  }

  /** As a page on localhost names the edges. */
  get plainUrls(): string[] {
    return this.urls.map((url) => url.replace("https:", "http:"));
  }

  token(subject: string, role = "phone"): string {
    return execFileSync(DRIFTWOOD, ["token", subject, "--role", role, "--cluster", this.folder], { encoding: "utf8" }).trim();
  }

  /** Returns once every edge has them. */
  async putCampaigns(ids: number[], cap: number, payloadBytes = 4) {
    const payload = () => Buffer.from(crypto.getRandomValues(new Uint8Array(payloadBytes))).toString("base64");
    for (let from = 0; from < ids.length; from += 2000) {
      const rows = ids.slice(from, from + 2000).map((id) => ({ id, contract: 1, cap, payload: payload() }));
      await this.write(rows.map((row) => ({ op: "insert", variable: "campaigns", row })));
    }
    for (const url of this.urls) await until(async () => (await this.row(url, "campaigns", ids.at(-1)))?.cap === cap);
  }

  async write(ops: object[]) {
    const isServed = async () => "state" in (await this.#post(this.urls[0], "/v1/write", { wait: "safe", ops }));
    await until(isServed);
  }

  async row(url: string, relation: string, key: unknown): Promise<Record<string, unknown> | undefined> {
    const { rows } = (await this.#post(url, "/v1/read", { relation, key: [key] })) as { rows?: Record<string, unknown>[] };
    return rows?.[0];
  }

  /** Waits until every edge counts this many impressions of `campaign`. None may ever count more. */
  async expectCount(campaign: number, expected: number) {
    for (const url of this.urls) {
      let count = 0;
      const isReached = async () => (count = Number((await this.row(url, "impressions", campaign))?.count ?? 0)) >= expected;
      await until(isReached, () => `${expected} impressions; ${url} has ${count}`);
      assert.equal(count, expected);
    }
  }

  killFirstEdge() {
    process.kill(this.edges.splice(0, 1)[0].process, "SIGKILL");
  }

  stop(): Promise<void> {
    return stop(this.up);
  }

  async #post(url: string, path: string, body: object): Promise<object> {
    const headers = { authorization: `Bearer ${this.#operator}`, "content-type": "application/json" };
    const request = https.request(url + path, { method: "POST", ca: this.ca, headers, agent: false });
    const [response] = await once(request.end(JSON.stringify(body)), "response");
    return (await json(response)) as object;
  }
}

export function range(first: number, last: number): number[] {
  return Array.from({ length: last - first + 1 }, (_, index) => first + index);
}
