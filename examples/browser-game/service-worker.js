// Serves the page's files from the network if it can, and otherwise from what it has kept.

async function keepFiles() {
  const files = await (await fetch("files.json")).json();
  await (await caches.open("game")).addAll(files);
}

addEventListener("install", (event) => event.waitUntil(keepFiles()));

addEventListener("fetch", (event) => {
  // Syncs go to the edges, and are none of its business.
  if (new URL(event.request.url).origin !== location.origin) return;
  event.respondWith(fetch(event.request).catch(async () => (await caches.match(event.request)) ?? Response.error()));
});
