// The page's side of the Go engine, which runs in a worker.
import { settings } from "./settings.js";
/** @import { Calls } from "./types.js" */

/** @type {Worker | undefined} */
let worker;
/** @type {(reason: string) => void} */
let report;

/** Resolves to the reason if the engine cannot start, or dies. @type {Promise<string>} */
export const engineFailure = new Promise((resolve) => (report = resolve));

/** Has the engine compiled. It opens no store until the first call, which only the tab that holds the lock may make. */
export function loadEngine() {
  worker ??= new Worker("/app/worker/engine.js", { name: settings().store });
  worker.onerror = (event) => report(event.message ?? "The engine could not be loaded.");
}

// index.html runs this file by itself, so that the engine compiles while the screens are still loading.
if (navigator.serviceWorker?.controller) loadEngine();

/** Stops the engine where it is. What it had called local is on the disk. */
export function stopEngine() {
  worker?.terminate();
}

/**
 * Calls a method of Go's internal/app.
 * @template {keyof Calls} Method
 * @param {Method} method
 * @param {Parameters<Calls[Method]>} argument
 * @returns {Promise<ReturnType<Calls[Method]>>}
 */
export function call(method, ...argument) {
  const { port1: answers, port2 } = new MessageChannel();
  worker?.postMessage({ method, argument: JSON.stringify(argument[0] ?? null) }, [port2]);
  return new Promise((resolve, reject) => {
    answers.onmessage = ({ data }) => {
      answers.close();
      if (data.error) reject(new Error(data.error));
      else resolve(JSON.parse(data.result));
    };
  });
}
