// The page's side of the Go engine, when that runs outside the browser. See web/app/engine.js.
import { forgetSettings } from "./device.js";
import { framed, unframed } from "./framing.js";
import { worded, wordedError } from "./phrases.js";
import { headers } from "./secret.js";
import { settings } from "./settings.js";
/** @import * as Browser from "../app/engine.js" */

/** The store that this page shows. The engine refuses the page's calls once the phone has moved to another. */
const { store } = settings();

/** @type {(reason: string) => void} */
let report;
let stopped = false;

/** @type {typeof Browser.engineFailure} */
export const engineFailure = new Promise((resolve) => (report = resolve));

/** The engine is running already. @type {typeof Browser.loadEngine} */
export const loadEngine = forgetSettings;

/** Only this page stops. The engine runs on. @type {typeof Browser.stopEngine} */
export const stopEngine = () => void (stopped = true);

/** @type {typeof Browser.call} */
export const call = async (method, ...argument) =>
  worded(JSON.parse(new TextDecoder().decode(await send(method, JSON.stringify(argument[0] ?? null)))));

/** @type {typeof Browser.callWithFile} */
export const callWithFile = async (method, argument, file) => unframed(await send(method, framed(argument, file)));

/**
 * @param {string} method
 * @param {BodyInit} body
 * @returns {Promise<Uint8Array<ArrayBuffer>>}
 */
async function send(method, body) {
  const answer = stopped ? undefined : await post(method, body);
  // As with a worker that has ended, a page that has stopped or is leaving its site gets no answer.
  if (!answer || stopped || settings().store !== store) return new Promise(() => {});
  if (!answer.ok) throw new Error(wordedError(new TextDecoder().decode(answer.bytes).trim()));
  return answer.bytes;
}

/**
 * Resolves to nothing if the engine cannot be reached.
 * @param {string} method
 * @param {BodyInit} body
 */
async function post(method, body) {
  try {
    const response = await fetch(`/engine/${store}/${method}`, { method: "POST", headers, body });
    return { ok: response.ok, bytes: new Uint8Array(await response.arrayBuffer()) };
  } catch (error) {
    report(String(error));
    return undefined;
  }
}
