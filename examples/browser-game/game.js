import { Device, DriftwoodError } from "driftwood";

/** @param {string} selector */
const find = (selector) => /** @type {HTMLButtonElement} */ (document.querySelector(selector));
/** @param {import("driftwood").Untyped[string]["row"]} ad */
const textOf = (ad) => new TextDecoder().decode(/** @type {Uint8Array} */ (ad.payload));

// It keeps the page's own files, so that a reload needs no network.
void navigator.serviceWorker.register("service-worker.js");

/** A real game asks its own backend. The subject stays, since a device belongs to one for good. */
async function signIn() {
  localStorage.subject ??= crypto.randomUUID();
  localStorage.session = await (await fetch(`sign-in?subject=${localStorage.subject}`)).text();
  return JSON.parse(localStorage.session);
}

const { edges, token } = await signIn().catch(() => JSON.parse(localStorage.session));
const app = await (await fetch("app.sql")).text();
const phone = await Device.open({ name: "pinecrest", app, edges, token, syncIntervalMs: 2000, patienceMs: 1000 });
await phone.subscribe("ads");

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
      await showWaiting();
    };
  }
}

async function followSyncs() {
  for await (const outcome of phone.syncs()) {
    const hasFailed = outcome instanceof DriftwoodError;
    find("#network").textContent = hasFailed ? "Offline." : "Online.";
    if (hasFailed && outcome.kind === "Unauthorized") await signIn().then(({ token }) => phone.setToken(token), console.warn);
    await showWaiting();
  }
}

await Promise.all([followAds(), followSyncs(), showWaiting()]);
