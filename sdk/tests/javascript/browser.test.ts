// What only a browser can get wrong, in the one that `BROWSER` names.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync } from "node:fs";
import { createServer as createHttpServer, type ServerResponse } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";

import type { Options } from "driftwood";
import type { Page } from "puppeteer-core";
import { createServer } from "vite";

import type { App } from "./app-types.js";
import { Browser, type Launch, passWhole, relay, serveSite } from "./browsers.js";
import { APP, Cluster, DRIFTWOOD, range, scratch, start, stop, until } from "./cluster.js";

const NAME = process.env.BROWSER ?? "chromium";
const NO_CAP = 1_000_000;

const [cluster, site] = [await Cluster.start(3), await serveSite()];
await cluster.putCampaigns(range(1, 20), NO_CAP);
/** For the tests that do not kill it. */
const common = await Browser.launch(NAME, join(scratch(), "profile"));
after(async () => {
  site.close();
  await Promise.all([common.kill(), cluster.stop()]);
});

function options(name: string, more: Partial<Options> = {}): Options {
  return { name, app: APP, edges: cluster.plainUrls, token: cluster.token(name), syncIntervalMs: 0, ...more };
}

async function launch(t: TestContext, profile = join(scratch(), "profile"), how?: Launch) {
  const browser = await Browser.launch(NAME, profile, how);
  t.after(() => browser.kill());
  return browser;
}

async function open(page: Page, settings: Options): Promise<Page> {
  await page.evaluate(async (settings) => {
    globalThis.phone = await kit.Device.open<App>(settings);
    await phone.subscribe("ads");
  }, settings);
  return page;
}

/** Adds impressions one by one, and gives the number of each write. */
function add(page: Page, campaign: number, times: number): Promise<number[]> {
  return page.evaluate(
    async (campaign, times) => {
      const saved = [];
      while (saved.length < times) saved.push(await phone.add("impressions", [campaign]));
      return saved;
    },
    campaign,
    times,
  );
}

/** Adds until the page ends, and notes in `saved` what the page has been told. */
async function addForEver(page: Page, campaign: number) {
  await page.evaluate((campaign) => {
    const go = async () => {
      while (!document.body.dataset.hasEnded) document.body.dataset.saved = `${await phone.add("impressions", [campaign])}`;
    };
    void go();
  }, campaign);
  const saved = async () => Number(await page.evaluate(() => document.body.dataset.saved ?? 0));
  await until(async () => (await saved()) >= 20);
  return saved;
}

const status = (page: Page) => page.evaluate(() => phone.status());
const own = (page: Page, id: number) => page.evaluate(async (id) => Number(await phone.value("impressions", [id])), id);
const deliver = (page: Page) => until(() => page.evaluate(() => phone.sync().then((it) => it.safe && it.current)));

test("a write that has resolved outlives a kill, and one whose reply was lost counts once", async (t) => {
  const profile = join(scratch(), "profile");
  let hasAnswered = false;
  const losing = await relay(cluster.plainUrls[0], (answer, response, request) => {
    if (request.method === "POST") hasAnswered = true;
    else passWhole(answer, response);
  });
  t.after(losing.close);
  let saved = 0;
  for (const isSyncing of [false, true]) {
    const browser = await launch(t, profile);
    const page = await open(await browser.tab(site.url), options("killed", { edges: [losing.url] }));
    assert((await status(page)).saved >= saved);
    const told = await addForEver(page, 1);
    if (isSyncing) await page.evaluate(() => void phone.sync());
    await until(() => hasAnswered === isSyncing);
    saved = await told();
    await browser.kill();
  }
  const page = await open(await (await launch(t, profile)).tab(site.url), options("killed"));
  const found = await status(page);
  assert(found.saved >= saved && found.safe === 0 && found.writers === 2, JSON.stringify(found));
  await deliver(page);
  await cluster.expectCount(1, found.saved);
});

const FATES: Record<string, (page: Page) => Promise<unknown>> = {
  closed: (page) => page.close(),
  blocked: (page) =>
    page.evaluate(() => {
      setTimeout(() => {
        document.body.dataset.hasEnded = "yes";
        const request = new XMLHttpRequest();
        request.open("GET", "/hang", false);
        request.send();
      });
    }),
};
if (NAME === "chromium") {
  FATES.frozen = async (page) => (await page.createCDPSession()).send("Page.setWebLifecycleState", { state: "frozen" });
}

for (const [index, [fate, befall]] of Object.entries(FATES).entries()) {
  test(`a second tab goes on when the first is ${fate} in mid-write`, async () => {
    const [campaign, settings] = [15 + index, options(fate)];
    const [first, second] = [await open(await common.tab(site.url), settings), await open(await common.tab(site.url), settings)];
    const told = await (await addForEver(first, campaign))();
    await befall(first);
    // Its last write has been made once the second tab's follow each other.
    await until(async () => add(second, campaign, 10).then((saved) => saved[9] - saved[0] === 9));
    await deliver(second);
    const { saved, safe, writers } = await status(second);
    assert(saved >= told + 10);
    assert.deepEqual([safe, writers, await own(second, campaign)], [saved, 1, saved]);
    await cluster.expectCount(campaign, saved);
    for (const page of [first, second].filter((it) => !it.isClosed())) await page.close();
  });
}

test("pages of two builds, and one without shared workers, write and sync at once", async () => {
  const pages = [
    await open(await common.tab(site.url), options("builds")),
    await open(await common.tab(site.url), options("builds", { app: `${APP} -- A later build.` })),
    await open(await common.tab(site.url, () => Object.assign(globalThis, { SharedWorker: undefined })), options("builds")),
  ];
  const play = async (page: Page) => {
    const [saved] = await Promise.all([add(page, 3, 20), deliver(page)]);
    await deliver(page);
    return saved;
  };
  const saved = (await Promise.all(pages.map(play))).flat();
  assert.deepEqual(saved.sort((a, b) => a - b), range(1, 60));
  assert.equal((await status(pages[0])).forks, 0);
  await cluster.expectCount(3, 60);
  for (const page of pages) await page.close();
});

test("a lock that a frozen worker holds is taken from it", async () => {
  const page = await open(await common.tab(site.url), options("stuck"));
  await page.evaluate(() => new Promise((held) => navigator.locks.request("driftwood stuck", () => new Promise(held)).catch(() => 0)).then(() => 0));
  assert.deepEqual(await add(page, 4, 2), [1, 2]);
  await page.close();
});

test("a page goes on when its worker is killed", { skip: NAME !== "chromium" && "only Chromium can be told to" }, async () => {
  const page = await open(await common.tab(site.url), options("orphan"));
  await deliver(page);
  await page.evaluate(() => kit.render(phone));
  await add(page, 5, 3);
  const session = await common.driven.target().createCDPSession();
  const workers = (await session.send("Target.getTargets")).targetInfos.filter((it) => it.title.includes("orphan"));
  assert.equal(workers.length, 1);
  await session.send("Target.closeTarget", { targetId: workers[0].targetId });
  await until(async () => !(await session.send("Target.getTargets")).targetInfos.some((it) => it.targetId === workers[0].targetId && it.attached));
  await until(() => page.evaluate(async () => (await kit.kindOf(phone.status())) === "none"));
  assert.deepEqual(await add(page, 5, 1), [4]);
  await page.evaluate((amount) => phone.add("impressions", [5], amount), NO_CAP);
  await until(async () => (await page.$eval("#root", (root) => root.textContent))?.includes("4 6"));
  await page.close();
});

test("the hook shows a view as other tabs change it", async () => {
  const [page, other] = [await open(await common.tab(site.url), options("hook")), await open(await common.tab(site.url), options("hook"))];
  const shows = (ids: number[]) => until(async () => (await page.$eval("#root", (root) => root.textContent)) === ids.join(" "));
  await page.evaluate(() => kit.render(phone));
  await deliver(other);
  await shows(range(1, 20));
  await other.evaluate((amount) => phone.add("impressions", [20], amount), NO_CAP);
  await shows(range(1, 19));
  assert.equal(await page.evaluate(() => phone.persistent), await page.evaluate(() => navigator.storage.persisted()));
  for (const it of [page, other]) await it.close();
});

test("loads of a page take no new writer", async () => {
  const [page, settings] = [await common.tab(site.url), options("loads")];
  const loads = Number(process.env.LOADS ?? 10);
  for (let load = 0; load < loads; load++) {
    await add(await open(page, settings), 6, 1);
    if (load % 5 === 0) await deliver(page);
    await page.reload();
  }
  await deliver(await open(page, settings));
  assert.equal((await status(page)).writers, 1);
  await cluster.expectCount(6, loads);
  await page.close();
});

test("a full quota fails the write, and harms nothing", async (t) => {
  const QUOTA_KB = 2048;
  const profile = join(scratch(), "profile");
  const browser = await launch(t, profile, { firefoxPreferences: { "dom.quotaManager.temporaryStorage.fixedLimit": QUOTA_KB } });
  const page = await browser.tab(site.url);
  if (NAME === "chromium") {
    await (await page.createCDPSession()).send("Storage.overrideQuotaForOrigin", { origin: site.url, quotaSize: QUOTA_KB << 10 });
  }
  await deliver(await open(page, options("full")));
  const [writes, kind] = await page.evaluate(async () => {
    for (let writes = 0; ; writes++) {
      const bytes = () => crypto.getRandomValues(new Uint8Array(400));
      const tag = () => [true, 0, 0, "", bytes(), "2027-01-01", "2027-01-01", "0", "0", crypto.randomUUID()] as const;
      const tags = Array.from({ length: 100 }, () => ({ operation: "insert", variable: "tags", key: tag() }) as const);
      const kind = await kit.kindOf(phone.write([{ operation: "add", variable: "impressions", key: [7] }, ...tags]));
      if (kind !== "none" || writes === 500) return [writes, kind] as const;
    }
  });
  assert.equal(kind, "DiskFull");
  assert.deepEqual([await own(page, 7), (await status(page)).saved], [writes, 101 * writes]);
  assert.equal(await page.evaluate(() => phone.count("ads")), 20);
  // The writes leave even if there is no room to note that they have.
  assert.match(await page.evaluate(() => kit.kindOf(phone.sync())), /none|DiskFull/);
  await cluster.expectCount(7, writes);
  await browser.kill();

  const roomy = await launch(t, profile, { firefoxPreferences: { "dom.quotaManager.temporaryStorage.fixedLimit": -1 } });
  const later = await open(await roomy.tab(site.url), options("full"));
  await add(later, 7, 1);
  await deliver(later);
  await cluster.expectCount(7, writes + 1);
});

test("storage that is copied or rolled back doubles nothing, and loses nothing", async (t) => {
  const [profile, ...copies] = range(0, 2).map(() => join(scratch(), "profile"));
  const visit = async (profile: string, play: (page: Page) => Promise<unknown>) => {
    const browser = await launch(t, profile);
    await play(await open(await browser.tab(site.url), options("copied")));
    await browser.kill();
  };
  await visit(profile, (page) => add(page, 8, 10));
  for (const copy of copies) cpSync(profile, copy, { recursive: true, verbatimSymlinks: true });
  await visit(profile, (page) => add(page, 8, 5).then(() => deliver(page)));
  await cluster.expectCount(8, 15);
  await visit(copies[0], async (page) => {
    // The first has delivered the very same writes, at the same places.
    await add(page, 8, 5);
    await add(page, 10, 2);
    await deliver(page);
    const { inDoubt, forks } = await status(page);
    assert.deepEqual({ inDoubt, forks }, { inDoubt: 0, forks: 0 });
  });
  await cluster.expectCount(10, 2);
  // This one syncs before it writes.
  await visit(copies[1], async (page) => {
    await until(() => page.evaluate(async () => (await phone.sync()).current));
    await add(page, 9, 3);
    await page.evaluate(() => phone.sync());
  });
  await cluster.expectCount(9, 3);
  await cluster.expectCount(8, 20);
});

test("storage that is evicted under an open page doubles nothing", async () => {
  const page = await open(await common.tab(site.url), options("evicted"));
  await add(page, 11, 4);
  await deliver(page);
  await page.evaluate(() => new Promise((done) => (indexedDB.deleteDatabase("driftwood evicted").onsuccess = () => done(0))));
  assert.deepEqual(await add(page, 11, 2), [1, 2]);
  await deliver(page);
  await cluster.expectCount(11, 6);
  await page.close();
});

test("another subject's token, and a newer version's storage, are refused and change nothing", async () => {
  const page = await open(await common.tab(site.url), options("guarded"));
  await add(page, 12, 1);
  const kindOfOpen = (settings: Options) => page.evaluate((it) => kit.kindOf(kit.Device.open(it)), settings);
  const stranger = options("guarded", { token: cluster.token("stranger") });
  assert.equal(await kindOfOpen(stranger), "Invalid");
  await page.evaluate(() => phone.close());
  assert.equal(await kindOfOpen(stranger), "Invalid");
  assert.equal(await kindOfOpen(options("guarded", { edges: ["http://edge.invalid"] })), "Invalid");
  const raiseVersion = (by: number) =>
    new Promise((done) => {
      const opening = indexedDB.open("driftwood guarded");
      opening.onsuccess = () => {
        const meta = opening.result.transaction("meta", "readwrite").objectStore("meta");
        const head = meta.get("head");
        head.onsuccess = () => meta.put({ ...head.result, version: head.result.version + by }, "head");
        meta.transaction.oncomplete = () => done(opening.result.close());
      };
    });
  await page.evaluate(raiseVersion, 1);
  assert.equal(await kindOfOpen(options("guarded")), "NewerFolder");
  await page.evaluate(raiseVersion, -1);
  assert.equal(await own(await open(page, options("guarded")), 12), 1);
  await page.close();
});

test("a page on HTTPS resumes a pack that a cache has cut, and shows the cache no token", async (t) => {
  const tls = { key: readFileSync(join(cluster.folder, "edges/0/key.pem")), cert: readFileSync(join(cluster.folder, "edges/0/cert.pem")) };
  const [secure, asked] = [await serveSite({ tls }), [] as { range?: string; authorization?: string }[]];
  const CUT_AT = 300_000;
  const origin = { toString: () => `${far.plainUrls[0]}/v1/packs` };
  const cache = await relay(
    origin,
    (answer, response, { headers }) => {
      if (asked.push(headers) > 1) return passWhole(answer, response);
      // If it were kept, the browser might answer the next request itself.
      response.writeHead(200, { "access-control-allow-origin": answer.headers["access-control-allow-origin"], "cache-control": "no-store" });
      void buffer(answer).then((pack) => response.end(pack.subarray(0, CUT_AT)));
    },
    { tls },
  );
  const far = await Cluster.start(1, { DRIFTWOOD_ALLOW_ORIGIN: secure.url, DRIFTWOOD_PACKS_AT: cache.url });
  t.after(() => Promise.all([far.stop(), secure.close(), cache.close()]));
  await far.putCampaigns(range(1, 10_000), NO_CAP, 100);
  const browser = await launch(t, undefined, { takesAnyCertificate: true });
  const page = await open(await browser.tab(secure.url), options("secure", { edges: far.urls, token: far.token("secure") }));
  await until(() => page.evaluate(async () => (await phone.sync()).current));
  assert.equal(await page.evaluate(async () => (await phone.rows("ads")).length), 10_000);
  assert(asked[1]?.range === `bytes=${CUT_AT}-` && asked.every((it) => !it.authorization), JSON.stringify(asked));

  const stranger = await open(await browser.tab(site.url), options("secure", { edges: far.urls, token: far.token("secure"), patienceMs: 0 }));
  assert.equal(await stranger.evaluate(() => kit.kindOf(phone.sync())), "Unavailable");
});

test("Vite's development server runs the package", async (t) => {
  const vite = await createServer({ logLevel: "warn", server: { host: "127.0.0.1", port: 0, hmr: false, watch: null } });
  t.after(() => vite.close());
  const page = await common.tab(String((await vite.listen()).resolvedUrls?.local[0]));
  await add(await open(page, options("developer")), 13, 1);
  await deliver(page);
  await cluster.expectCount(13, 1);
  await page.close();
});

test("the example reloads and lists its ads with no server at all", async (t) => {
  const words = ["node", "browser-game/server.js", DRIFTWOOD, "node_modules/driftwood", scratch(), "--port=0", "--app=app.sql"];
  const [server, line] = await start(words);
  t.after(() => stop(server));
  const page = await common.tab(String(/http:\S+/.exec(line)));
  const says = (id: string, text: RegExp) => until(async () => text.test(await page.$eval(id, (it) => `${it.textContent}`)), () => `${id}: ${text}`);
  await says("#network", /^Online/);
  await says("#ads", /Lighthouse/);
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => 0));
  await stop(server);
  // A proxy answers with error pages, then hangs, and then is gone too.
  for (const answer of [(it: ServerResponse) => it.writeHead(502).end("<p>Bad gateway"), () => 0]) {
    const proxy = createHttpServer((_, response) => answer(response));
    await once(proxy.listen(Number(new URL(page.url()).port), "127.0.0.1"), "listening");
    await page.reload();
    await says("#ads", /Lighthouse/);
    proxy.close().closeAllConnections();
  }
  await page.reload();
  await says("#ads", /Lighthouse/);
  await page.$eval("button", (button) => button.click());
  await says("#waiting", /^1 impression waits/);
  await says("#network", /^Offline/);
  await page.close();
});

test("two tabs' writes count once though their edge dies in mid-sync", async (t) => {
  const dying = await relay(cluster.plainUrls[0], (answer, response, request) => {
    if (request.method !== "POST") return passWhole(answer, response);
    if (cluster.edges.length === 3) cluster.killFirstEdge();
    response.destroy();
  });
  t.after(dying.close);
  const settings = options("survivor", { edges: [dying.url, ...cluster.plainUrls] });
  const pages = [await open(await common.tab(site.url), settings), await open(await common.tab(site.url), settings)];
  await Promise.all(pages.map((page) => add(page, 14, 25)));
  await Promise.all(pages.map(deliver));
  assert.equal(cluster.edges.length, 2);
  await cluster.expectCount(14, 50);
});
