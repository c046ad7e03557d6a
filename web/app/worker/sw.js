// The service worker keeps one whole release of the app, so that it opens at once, with or without a server.
// The server puts `release` in front of this file.
//
// A browser fetches this script only from the address that the app was installed from. A phone whose server has moved
// therefore runs it for good, under the pages of later releases: what it is asked, and answers, must not change.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

/** The cache that names the newest release to have been fetched whole. */
const pointerCache = "lifeboat-newest";
const pointerPath = "/release";
/** Held while caches are filled or deleted, as an old worker and a new one may run at once. */
const cachesLock = "lifeboat-caches";
/** A browser ends a worker that has been at one task for five minutes. */
const longestWaitMs = 200_000;

/** The files, by cache and path, whose last read failed. They count as lacking. @type {Set<string>} */
const unreadable = new Set();

/** The release that pages are being served. It changes only when one opens, so none is a mixture of two. */
let serving = newest();

/** @param {Release} which */
const cacheOf = ({ version }) => `lifeboat-${version}`;

/**
 * Reads a kept file. It gives nothing for one that is missing or cannot be read.
 * The cache's own response is never passed on: Chromium would store compiled code with it, and drop the file if that failed.
 * The body stays a stream, since a Blob of the engine's size needs room on the disk.
 * @param {string} cacheName
 * @param {string} path
 */
async function read(cacheName, path) {
  try {
    const kept = await caches.match(path, { cacheName });
    const copy = kept && new Response(kept.body, { headers: kept.headers });
    unreadable.delete(cacheName + path);
    return copy;
  } catch {
    unreadable.add(cacheName + path);
    return undefined;
  }
}

/**
 * Keeps a file. A browser does not sync its caches, so a power cut can leave one that fails at every use. That is
 * made again, and only here, when a server is at hand to fill it.
 * @param {string} cacheName
 * @param {string} path
 * @param {Response} file
 */
async function write(cacheName, path, file) {
  if (!(await pathsIn(cacheName))) await caches.delete(cacheName);
  await (await caches.open(cacheName)).put(path, file);
  unreadable.delete(cacheName + path);
}

/**
 * Lists a cache. It gives nothing if that cannot be read.
 * @param {string} cacheName
 */
async function pathsIn(cacheName) {
  try {
    const kept = await (await caches.open(cacheName)).keys();
    return new Set(kept.map(({ url }) => new URL(url).pathname));
  } catch {
    return undefined;
  }
}

/** @returns {Promise<Release | undefined>} */
async function pointer() {
  return (await read(pointerCache, pointerPath))?.json().catch(() => undefined);
}

async function newest() {
  return (await pointer()) ?? release;
}

/**
 * The files of a release that the phone does not have.
 * @param {Release} which
 */
async function lacking(which) {
  const paths = await pathsIn(cacheOf(which));
  return which.files.filter(({ path }) => !paths?.has(path) || unreadable.has(cacheOf(which) + path));
}

/**
 * Fetches one file. A phone that cannot do without it goes on asking for its turn.
 * @param {string} address
 * @param {string} integrity
 * @param {boolean} needed
 */
async function fetchFile(address, integrity, needed) {
  for (const deadline = Date.now() + longestWaitMs; ;) {
    const response = await fetch(needed ? address : `${address}&update`);
    if (response.ok) {
      const body = await response.arrayBuffer();
      const hash = String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", body)));
      if (`sha256-${btoa(hash)}` !== integrity) throw new Error("A file is not the one that the server named.");
      // A new response has no address of its own, so a script from another server imports from this phone's copy.
      return new Response(body, { headers: response.headers });
    }
    if (!needed || response.status !== 503 || Date.now() > deadline) throw new Error(await response.text());
    await new Promise((rested) => setTimeout(rested, 1000));
  }
}

/**
 * Fetches what the phone lacks of a release, and makes it the one that opens next. On failure nothing changes.
 * @param {Release} wanted
 * @param {string} from A server's address.
 */
function keep(wanted, from) {
  return navigator.locks.request(cachesLock, async () => {
    const had = await pointer();
    if (wanted.files.length === 0) throw new Error("That server was built without the app.");
    if (had && wanted.protocol < had.protocol) throw new Error("That server is older than this app.");
    const needed = !had || had.protocol !== wanted.protocol || (await lacking(had)).length > 0;
    for (const { path, integrity } of await lacking(wanted)) {
      await write(cacheOf(wanted), path, await fetchFile(`${from}${path}?v=${wanted.version}`, integrity, needed));
    }
    if ((await lacking(wanted)).length > 0) throw new Error("The browser has cleared some of the download.");
    await write(pointerCache, pointerPath, new Response(JSON.stringify(wanted)));
  });
}

/** Deletes every release but the newest and the one being served, unless a download is under way or the newest is not known. */
function tidy() {
  return navigator.locks.request(cachesLock, { ifAvailable: true }, async (lock) => {
    const had = lock && (await pointer());
    if (!had) return;
    const wanted = [pointerCache, cacheOf(had), cacheOf(await serving)];
    for (const name of await caches.keys()) {
      if (!wanted.includes(name)) await caches.delete(name);
    }
  });
}

/**
 * A browser takes this script from anyone who has a certificate for the address, as a revoked server does. So it brings
 * only a phone's first release. A page names each later one, once the engine has checked who signed for it.
 */
async function install() {
  const first = !(await pointer());
  if (!first && (await lacking(await newest())).length === 0) return; // with files lost, no page may be able to ask
  await keep(release, "");
  // A worker that keeps no pointer would go on serving its own release, which the server no longer admits.
  if (first) await worker.skipWaiting();
}

/**
 * Answers a page: keeps the release that it names, if it names one, and says what the phone then has.
 * @param {{ release?: Release, from?: string }} asked
 * @returns {Promise<Kept>}
 */
async function answer({ release: wanted, from = "" }) {
  if (wanted) await keep(wanted, from).catch(() => {}); // the page sees that it is not kept, and asks again later
  const kept = await newest();
  return { release: kept, whole: (await lacking(kept)).length === 0 };
}

/**
 * @param {Request} request
 * @param {string} path
 */
async function serve(request, path) {
  return (await read(cacheOf(await serving), path)) ?? fetch(request);
}

worker.addEventListener("install", (event) => event.waitUntil(install()));
worker.addEventListener("activate", (event) => {
  serving = newest();
  event.waitUntil(worker.clients.claim());
});
worker.addEventListener("message", (event) => {
  event.waitUntil(answer(event.data).then((kept) => event.ports[0]?.postMessage(kept)));
});
worker.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const ours = origin === location.origin && /^\/($|app\/|common\/)/.test(pathname);
  if (!ours || event.request.referrer.includes("/console/")) return;
  if (event.request.mode === "navigate") {
    serving = newest();
    event.waitUntil(tidy());
  }
  event.respondWith(serve(event.request, pathname));
});
