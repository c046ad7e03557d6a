// Keeps the app on the phone, whole and up to date. The service worker holds the files, and the server decides when
// they may be fetched.
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { learnRouteToSite } from "./hub-link.js";
import { askAbout, currentSite, noteSite } from "./sites.js";
/** @import { Kept, Release, Status } from "./types.js" */

/** How long to leave between looks at the phone's own files, when all is well and when it is not. */
const lookEveryMs = { calm: 30_000, troubled: 5_000 };
/** How long to leave between questions to the server, when all is well and when it is not. Each phone adds as much again, at random. */
const askEveryMs = { calm: 120_000, troubled: 15_000 };
/** A worker that has not answered in this time has been ended by the browser. */
const patienceMs = 330_000;

/** No server of 0.3.0 has a file here. Its worker would replace any release with its own, if the browser found it. */
const workerPath = "/service-worker.js";

/** The release that this page is. @type {Release | undefined} */
let running;
/** @type {Kept | undefined} */
let kept;

/** Whether the app was opened from the phone's own copy. */
export const installed = () => Boolean(navigator.serviceWorker?.controller);

/** The server answered, and the app did not arrive. That passes, as when many phones are waiting for it. */
export class CutShort extends Error {}

/** Resolves once the app can open with no server. It fails if the browser does not trust the site. */
export async function install() {
  const registration = await navigator.serviceWorker.register(workerPath);
  const arriving = registration.active ? undefined : (registration.installing ?? registration.waiting);
  while (arriving && arriving.state !== "activated") {
    if (arriving.state === "redundant") throw new CutShort();
    await new Promise((changed) => arriving.addEventListener("statechange", changed, { once: true }));
  }
}

/**
 * Asks the service worker what the phone has, after it has tried to fetch a release if one is given.
 * It gives nothing if there is no worker, or if the worker is replaced before it answers.
 * @param {{ release?: Release, from?: string }} request
 * @returns {Promise<Kept | undefined>}
 */
async function askWorker(request) {
  const worker = (await navigator.serviceWorker.getRegistration())?.active;
  if (!worker) return undefined;
  const { port1: answers, port2 } = new MessageChannel();
  const over = new AbortController();
  const answer = await new Promise((answered) => {
    const timer = setTimeout(answered, patienceMs);
    over.signal.onabort = () => clearTimeout(timer);
    worker.addEventListener("statechange", () => answered(undefined), { signal: over.signal });
    answers.onmessage = ({ data }) => answered(data);
    worker.postMessage(request, [port2]);
  });
  over.abort();
  answers.close();
  return answer;
}

let lookedAt = -Infinity;

async function look() {
  kept = await askWorker({}).catch(() => undefined);
  running ??= kept?.release;
  lookedAt = performance.now();
}

/** The version that this page is. It must be asked as the page opens, since another tab may later fetch a newer one. */
export async function openedRelease() {
  await look();
  return running?.version;
}

/** Has the browser stop looking for workers where an earlier release registered its own. */
async function moveWorker() {
  const registration = await navigator.serviceWorker.getRegistration();
  const newest = registration?.installing ?? registration?.waiting ?? registration?.active;
  if (newest && new URL(newest.scriptURL).pathname !== workerPath) await navigator.serviceWorker.register(workerPath);
}

/** Learns the site's name from whichever server answers, and has its release fetched. */
async function askServer() {
  const { statement, from } = await askAbout(await call("servers"));
  noteSite(statement, from);
  learnRouteToSite();
  if (!kept) await install(); // the browser has removed the worker
  if (
    !kept?.whole ||
    statement.release.version !== kept.release.version ||
    statement.release.name !== kept.release.name
  ) {
    await askWorker({ release: statement.release, from });
  }
}

/** @param {number} ms */
const rest = (ms) => new Promise((rested) => setTimeout(rested, ms));

/**
 * Mends the phone's copy of the app if the browser clears it, and fetches newer releases.
 * @param {() => Status} status
 */
export async function keepInstalled(status) {
  // A server that refused the last release never gave the engine its address, and the restart forgot any that was typed.
  const address = currentSite()?.address;
  if (address !== undefined && !(await call("servers")).includes(address) && !status().online)
    await call("lookAt", address);
  // A new worker shows that the server may have a new release. It brings none itself, since anybody may have sent it.
  let newWorker = false;
  let asked = -Infinity;
  (await navigator.serviceWorker.getRegistration())?.addEventListener("updatefound", () => {
    newWorker = true;
    asked = -Infinity;
  });
  const mood = () => (kept?.whole && status().online && !newWorker ? "calm" : "troubled");
  for (let spread = 1; ; await rest(lookEveryMs.troubled)) {
    if (mood() === "troubled" || performance.now() - lookedAt >= lookEveryMs.calm) await look();
    if (performance.now() - asked < askEveryMs[mood()] * spread) continue;
    const { online } = status();
    await askServer()
      .then(() => (newWorker &&= !online))
      .then(moveWorker)
      .catch(() => {}); // there may be no server
    await look();
    asked = performance.now();
    spread = 1 + Math.random();
  }
}

/** Whether the browser has cleared some of the app, so that it would not open with no server. */
export const incomplete = () => lookedAt >= 0 && !kept?.whole;

/** The release that is running, in words. */
export function version() {
  const current = updateReady() ? running : kept?.release;
  return current ? `${current.name} (${current.version})` : t("more.version_unknown");
}

/** Whether a newer release has been fetched whole. It is used at the next start. */
export const updateReady = () => Boolean(kept?.whole && running && kept.release.version !== running.version);

/** Whether the server will not admit this phone until it has restarted in the newer release. */
export const updateNeeded = () => updateReady() && kept?.release.protocol !== running?.protocol;

/**
 * The address of a server that will not admit this release, if someone must install the new one. A browser updates itself.
 * @returns {string | undefined}
 */
export const reinstallFrom = () => undefined;
