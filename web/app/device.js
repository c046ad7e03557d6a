// What the screens need of the device, when the engine runs in the browser. With engine.js and install.js, this is the
// browser's adapter. The native app serves the files of the same names in web/native in their place.
import { eraseDatabases } from "./erase.js";

const settingsKey = "lifeboat-settings-1";

/** The settings that have been stored. @returns {object} */
export const storedSettings = () => JSON.parse(localStorage.getItem(settingsKey) ?? "{}");

/**
 * Stores some settings before it returns, and leaves the others as they are.
 * @param {object} changes
 */
export function storeSettings(changes) {
  localStorage.setItem(settingsKey, JSON.stringify({ ...storedSettings(), ...changes }));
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
export const persist = () => navigator.storage.persist();

/**
 * Deletes a site's records and charts. The engine must have been stopped.
 * @param {string} store
 */
export async function eraseStore(store) {
  // The records go last, so that a phone that is closed halfway still knows that it has retired.
  const caches = (await indexedDB.databases())
    .map(({ name = "" }) => name)
    .filter((name) => name.startsWith(`${store}-charts`));
  await eraseDatabases([...caches, store]);
}
