// What the screens need of the device, when the engine runs in the browser. With engine.js and install.js, this is the
// browser's adapter. The native app serves the files of the same names in web/native in their place.
import { eraseDatabases } from "./erase.js";
import { copyDatabase, readCopy, writeCopy } from "./settings-copy.js";

const settingsKey = "lifeboat-settings-1";
/** Whether changes go to the copy too. They must not until it has been read, since it may be the newer. */
let copying = false;

/** The settings that have been stored. @returns {{ revision?: number, sites?: object }} */
export const storedSettings = () => JSON.parse(localStorage.getItem(settingsKey) ?? "{}");

/**
 * Stores some settings, and leaves the others as they are.
 * @param {object} changes
 */
export function storeSettings(changes) {
  const { revision = 0, ...before } = storedSettings();
  const after = { ...before, ...changes, revision: revision + Number(copying) };
  localStorage.setItem(settingsKey, JSON.stringify(after));
  if (copying) writeCopy(after).catch(() => {}); // staff must be able to unlock a phone that has no room
}

/** The databases that have a site's records. */
const stores = async () => (await indexedDB.databases()).filter(({ name = "" }) => /^lifeboat(-site-\d+)?$/.test(name));

/** Whether the engine has been opened here. It does not go by the settings, which a crash may have lost. */
export const hasStore = async () => (await stores().catch(() => [])).length > 0;

/**
 * Brings back the settings that a crash has lost, and makes them durable. No store may be opened before that, or it could
 * be forgotten with its records. With no copy to go by, any store that the settings lack is listed as a site that was left.
 */
export async function secureSettings() {
  const copy = await readCopy().catch(() => undefined);
  const { revision = 0, sites } = storedSettings();
  if (copy === undefined) {
    const found = (await stores()).map(({ name }) => [name, { name: "", key: "", practice: false }]);
    storeSettings({ sites: { ...Object.fromEntries(found), ...sites } });
  } else if ((copy.revision ?? 0) > revision) {
    localStorage.setItem(settingsKey, JSON.stringify(copy));
  }
  copying = true;
  await writeCopy(storedSettings()).catch(() => {}); // with no room, no record is taken either
}

/**
 * Fetches one of a server's public pages.
 * @param {string} address
 * @param {"/about.json" | "/healthz"} path
 * @param {AbortSignal} signal
 */
export const fetchFromServer = (address, path, signal) => fetch(address + path, { signal });

/** The invitation that the page's address is. It is always https, though the demo serves this page without it. */
export const slipInAddress = () => `https://${location.host}/${location.hash}`;

/** Asks the device never to clear the records when it is short of room, and resolves to whether it agrees. */
export const persist = async () => (await navigator.storage?.persist?.()) ?? false;

/** Whether the browser lets a page run the engine and keep records. Lockdown Mode, and blocking a site's data, do not. */
export function mayKeepRecords() {
  try {
    return [
      self.WebAssembly,
      self.indexedDB,
      self.caches,
      navigator.serviceWorker,
      navigator.locks,
      localStorage,
    ].every(Boolean);
  } catch {
    return false; // even to name one may be forbidden
  }
}

/**
 * Deletes a site's records and charts. The engine must have been stopped.
 * @param {string} store
 */
export async function eraseStore(store) {
  // The records go last, so that a phone that is closed halfway still knows that it has retired.
  const caches = (await indexedDB.databases())
    .map(({ name = "" }) => name)
    .filter((name) => name.startsWith(`${store}-charts`));
  copying = false; // the copy has carers' names, and the next start makes it again
  await eraseDatabases([copyDatabase, ...caches, store]);
}
