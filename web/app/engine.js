// The page's side of the Go engine, which runs in a worker.
/** @import { Calls } from "./types.js" */

/** @type {Worker | undefined} */
let worker;

/**
 * Starts the engine. Only the tab that holds the store's lock may.
 * @param {(reason: string) => void} failed Called if the engine cannot start, or dies.
 */
export function startEngine(failed) {
  worker = new Worker("/app/worker/engine.js");
  worker.addEventListener("error", (event) => failed(event.message ?? "The engine could not be loaded."));
}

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
