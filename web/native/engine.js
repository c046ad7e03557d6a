// The page's side of the Go engine, when that runs outside the browser. See web/app/engine.js.
import { forgetSettings } from "./device.js";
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
export const call = async (method, ...argument) => {
  const answer = stopped ? undefined : await post(method, JSON.stringify(argument[0] ?? null));
  // As with a worker that has ended, a page that has stopped or is leaving its site gets no answer.
  if (!answer || stopped || settings().store !== store) return new Promise(() => {});
  if (!answer.ok) throw new Error(wordedError(answer.text.trim()));
  return worded(JSON.parse(answer.text));
};

/**
 * Resolves to nothing if the engine cannot be reached.
 * @param {string} method
 * @param {string} body
 */
async function post(method, body) {
  try {
    const response = await fetch(`/engine/${store}/${method}`, { method: "POST", headers, body });
    return { ok: response.ok, text: await response.text() };
  } catch (error) {
    report(String(error));
    return undefined;
  }
}
