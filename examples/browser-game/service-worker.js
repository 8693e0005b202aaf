// Serves the page's files from the network if it can, and otherwise from what it has kept.

const WAIT_MS = 2000;
/** Until the server answers again, no file waits for it. */
let isHanging = false;

async function keepFiles() {
  const files = await (await fetch("files.json")).json();
  await (await caches.open("game")).addAll(files);
}

addEventListener("install", (event) => event.waitUntil(keepFiles()));

/** @param {Request} request */
async function serve(request) {
  const kept = await caches.match(request);
  if (!kept) return fetch(request);
  // Neither an error page nor a server that hangs may stand in the way of a file that it has.
  const fetched = fetch(request).then((it) => (it.ok ? it : kept), () => kept);
  isHanging = isHanging || (await Promise.race([fetched, new Promise((late) => setTimeout(late, WAIT_MS))])) === undefined;
  void fetched.then((it) => (isHanging &&= it === kept));
  return isHanging ? kept : fetched;
}

addEventListener("fetch", (event) => {
  // Syncs go to the edges, and are none of its business.
  if (new URL(event.request.url).origin === location.origin) event.respondWith(serve(event.request));
});
