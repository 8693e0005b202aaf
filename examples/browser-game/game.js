import { Device, DriftwoodError } from "driftwood";

const SIGN_IN_MS = 10_000;
/** A device that is offline tries less and less often by itself. A page that is in use need not be so patient. */
const RETRY_MS = 5000;

/** @param {string} selector */
const find = (selector) => /** @type {HTMLButtonElement} */ (document.querySelector(selector));
/** @param {import("driftwood").Untyped[string]["row"]} ad */
const textOf = (ad) => new TextDecoder().decode(/** @type {Uint8Array} */ (ad.payload));

// It keeps the page's own files, so that a reload needs no network.
void navigator.serviceWorker.register("service-worker.js");

/** A real game asks its own backend. The subject stays, since a device belongs to one for good. */
async function signIn() {
  localStorage.subject ??= crypto.randomUUID();
  const response = await fetch(`sign-in?subject=${localStorage.subject}`, { signal: AbortSignal.timeout(SIGN_IN_MS) });
  const session = await response.json();
  // An error page must not replace the session by which the game starts offline.
  if (!response.ok || !session.token) throw new Error(`the sign-in has answered ${response.status}`);
  localStorage.session = JSON.stringify(session);
  return session;
}

// A returning player does not wait for the backend. A sync that fails signs in again.
const { edges, token } = localStorage.session ? JSON.parse(localStorage.session) : await signIn();
const app = await (await fetch("app.sql")).text();
const phone = await Device.open({ name: "pinecrest", app, edges, token, syncIntervalMs: 2000, patienceMs: 1000 });
await phone.subscribe("ads");

const otherTabs = new BroadcastChannel("impressions");
otherTabs.onmessage = showWaiting;

async function showWaiting() {
  const { saved, safe } = await phone.status();
  find("#waiting").textContent = saved - safe === 1 ? "1 impression waits." : `${saved - safe} impressions wait.`;
}

async function followAds() {
  const changes = phone.changes("ads");
  while (!(await changes.next()).done) {
    const ads = await phone.rows("ads");
    find("#ads").replaceChildren(...ads.map((ad) => Object.assign(document.createElement("li"), { textContent: textOf(ad) })));
    find("button").disabled = ads.length === 0;
    find("button").onclick = async () => {
      const ad = ads[Math.floor(Math.random() * ads.length)];
      await phone.add("impressions", [ad.id]);
      find("#shown").textContent = textOf(ad);
      otherTabs.postMessage(null);
      await showWaiting();
    };
  }
}

/** The token may have expired, and the edges may have moved. */
async function renewSession() {
  const { edges, token } = await signIn();
  await Promise.all([phone.setToken(token), phone.setEdges(edges)]);
}

async function followSyncs() {
  let retry;
  for await (const outcome of phone.syncs()) {
    const failure = outcome instanceof DriftwoodError ? outcome : undefined;
    const isOffline = failure?.kind === "Unavailable";
    find("#network").textContent = failure ? (isOffline ? "Offline." : `Cannot sync: ${failure.message}`) : "Online.";
    await showWaiting();
    clearTimeout(retry);
    // The next sync's outcome comes through this loop, whatever it is.
    if (failure) retry = setTimeout(() => renewSession().catch(console.warn).then(() => phone.sync()).catch(() => 0), RETRY_MS);
  }
}

await Promise.all([followAds(), followSyncs(), showWaiting()]);
