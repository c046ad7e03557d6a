// What the screens need of the device, when the engine runs outside the browser. See web/app/device.js.
import { headers } from "./secret.js";
/** @import * as Browser from "../app/device.js" */

/**
 * Makes a request and waits for it, as the screens expect of settings: a page may reload as soon as it has changed one.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
function requestNow(method, path, body) {
  const request = new XMLHttpRequest();
  request.open(method, path, false);
  request.setRequestHeader("Authorization", headers.Authorization);
  request.send(JSON.stringify(body));
  if (request.status !== 200) throw new Error(request.responseText.trim());
  return JSON.parse(request.responseText);
}

/** @typedef {{ version: string, protocol: number, settings: object }} Device */

/** @type {Device | undefined} */
let known;

/** The program's version and the stored settings. @returns {Device} */
export const device = () => (known ??= requestNow("GET", "/device"));

/** Has the settings read again, since another tab may have changed them. */
export const forgetSettings = () => void (known = undefined);

/** @type {typeof Browser.storedSettings} */
export const storedSettings = () => structuredClone(device().settings);

/** @type {typeof Browser.storeSettings} */
export const storeSettings = (changes) => {
  // JSON leaves out what is undefined, so null stands for a setting that is removed.
  const entries = Object.entries(changes).map(([name, value]) => [name, value ?? null]);
  requestNow("PATCH", "/settings", Object.fromEntries(entries));
  forgetSettings();
};

/** The engine has done that. @type {typeof Browser.secureSettings} */
export const secureSettings = () => Promise.resolve();

/** The engine makes one as it starts. @type {typeof Browser.hasStore} */
export const hasStore = () => Promise.resolve(true);

/** @type {typeof Browser.fetchFromServer} */
export const fetchFromServer = (address, path, signal) =>
  fetch(`/server${path}?${new URLSearchParams({ at: address })}`, { headers, signal });

/** @type {typeof Browser.slipInAddress} */
export const slipInAddress = () => {
  const slip = new URLSearchParams(location.hash.slice(1));
  return `https://${slip.get("at") ?? ""}/#join=${slip.get("join")}`;
};

/** Nothing clears the engine's folder. @type {typeof Browser.persist} */
export const persist = () => Promise.resolve(true);

/** The engine is outside the browser. @type {typeof Browser.mayKeepRecords} */
export const mayKeepRecords = () => true;

/** @type {typeof Browser.eraseStore} */
export const eraseStore = async (store) => {
  const response = await fetch(`/engine/${store}`, { method: "DELETE", headers });
  if (!response.ok) throw new Error((await response.text()).trim());
  forgetSettings();
};
