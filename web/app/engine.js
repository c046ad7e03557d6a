// The page's side of the Go engine, which runs in a worker.
import { framed, unframed } from "./framing.js";
import { linkToHub } from "./hub-link.js";
import { worded, wordedError } from "./phrases.js";
import { settings } from "./settings.js";
/** @import { Calls, FileCalls } from "./types.js" */

/** @type {Worker | undefined} */
let worker;
/** @type {(reason: string) => void} */
let report;
let lastId = 0;
/** The calls that have no answer yet. @type {Map<number, { resolve(result: any): void, reject(error: Error): void }>} */
const waiting = new Map();

/** Resolves to the reason if the engine cannot start, or dies. @type {Promise<string>} */
export const engineFailure = new Promise((resolve) => (report = resolve));

/** Has the engine compiled. It opens no store until the first call, which only the tab that holds the lock may make. */
export function loadEngine() {
  worker ??= new Worker("/app/worker/engine.js", { name: settings().store });
  worker.onmessage = (event) => (event.ports[0] ? linkToHub(event.data.hub, event.ports[0]) : takeAnswer(event));
  worker.onerror = (event) => report(event.message ?? "");
}

// index.html runs this file by itself, so that the engine compiles while the screens are still loading.
if (navigator.serviceWorker?.controller) loadEngine();

/** Stops the engine where it is. What it had called local is on the disk. */
export function stopEngine() {
  worker?.terminate();
}

/**
 * Calls a method of Go's internal/service/app.
 * @template {keyof Calls} Method
 * @param {Method} method
 * @param {Parameters<Calls[Method]>} argument
 * @returns {Promise<ReturnType<Calls[Method]>>}
 */
export const call = (method, ...argument) => send(method, JSON.stringify(argument[0] ?? null));

/**
 * Calls a method that takes or gives a picture's file, which crosses as it is.
 * @template {keyof FileCalls} Method
 * @param {Method} method
 * @param {Parameters<FileCalls[Method]>[0]} argument
 * @param {Uint8Array} [file]
 * @returns {Promise<{ answer: ReturnType<FileCalls[Method]>, file: Uint8Array<ArrayBuffer> }>}
 */
export const callWithFile = (method, argument, file) => send(method, framed(argument, file));

/**
 * @param {string} method
 * @param {string | Uint8Array<ArrayBuffer>} argument
 * @returns {Promise<any>}
 */
function send(method, argument) {
  const id = ++lastId;
  worker?.postMessage({ id, method, argument }, typeof argument === "string" ? [] : [argument.buffer]);
  return new Promise((resolve, reject) => waiting.set(id, { resolve, reject }));
}

/** @param {MessageEvent<{ id: number, result: string | Uint8Array<ArrayBuffer>, error: string }>} answer */
function takeAnswer({ data: { id, result, error } }) {
  const caller = waiting.get(id);
  waiting.delete(id);
  if (error) caller?.reject(new Error(wordedError(error)));
  else caller?.resolve(typeof result === "string" ? worded(JSON.parse(result)) : unframed(result));
}
