// The service worker keeps one whole release of the app, so that it opens at once, with or without a server.
// The server puts `release` in front of this file.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const cacheName = `lifeboat-${release.version}`;

/** Fetches every file, or fails, in which case the release in use stays. */
async function download() {
  const cache = await caches.open(cacheName);
  const headers = new Headers(worker.registration.active ? { "Lifeboat-Update": "1" } : {});
  for (const path of release.paths) {
    if (await cache.match(path)) continue; // from an attempt that was cut short
    const response = await fetch(`${path}?v=${release.version}`, { headers });
    if (!response.ok) throw new Error(await response.text());
    await cache.put(path, response);
  }
  // A cache that is deleted still takes files, and a release that took over meanwhile has deleted this one.
  if (!(await caches.has(cacheName))) throw new Error("The download was discarded.");
}

async function takeOver() {
  await worker.clients.claim();
  for (const name of await caches.keys()) {
    if (name !== cacheName) await caches.delete(name);
  }
}

worker.addEventListener("install", (event) => event.waitUntil(download()));
worker.addEventListener("activate", (event) => event.waitUntil(takeOver()));
worker.addEventListener("message", () => worker.skipWaiting());
worker.addEventListener("fetch", (event) => {
  const { pathname } = new URL(event.request.url);
  if (!release.paths.includes(pathname) || event.request.referrer.includes("/console/")) return;
  event.respondWith(caches.match(pathname, { cacheName }).then((kept) => kept ?? fetch(event.request)));
});
