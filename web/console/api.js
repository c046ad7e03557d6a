// The console's only way to the server.
import { compareClocks } from "./clock.js";
import { headings } from "./headings.js";

/** A request that the server refused, or that never reached it (status 0). */
export class Refusal extends Error {
  /**
   * @param {string} message
   * @param {number} status
   * @param {Record<string, unknown>} [detail] What the server said beside the message.
   */
  constructor(message, status, detail = {}) {
    super(message);
    this.status = status;
    this.detail = detail;
  }
}

const usualPatience = 15_000;
/** For a request that sends a large file, or reads many charts. */
export const longPatience = 600_000;

/**
 * Calls the API. The caller states the type of the answer.
 * @param {"GET" | "POST" | "PUT" | "DELETE"} method
 * @param {string} path Under /api/v1/.
 * @param {object} [body] A Blob is sent as it is, and anything else as JSON.
 * @param {number} [patience] In milliseconds.
 * @param {Record<string, string>} [headers]
 * @returns {Promise<unknown>}
 */
export async function call(method, path, body, patience = usualPatience, headers = {}) {
  const request = {
    method,
    headers,
    body: body instanceof Blob ? body : JSON.stringify(body),
    signal: AbortSignal.timeout(patience),
  };
  const response = await fetch(`/api/v1/${path}`, request).catch(silence);
  compareClocks(response);
  const isJSON = response.headers.get("Content-Type") === "application/json";
  const answer = isJSON ? await response.json().catch(silence) : {};
  if (!response.ok) throw new Refusal(sentence(answer.error ?? response.statusText), response.status, answer.detail);
  return answer;
}

/** @type {Promise<unknown>} */
let signInChange = Promise.resolve();

/**
 * Notes some work that ends this browser's sign-in and gives it another.
 * @param {Promise<void>} work
 */
export function changingSignIn(work) {
  signInChange = work.catch(() => undefined);
  return work;
}

/** Asks whether this browser must sign in again. A refused request does not show that, as it may have had an earlier sign-in. */
export async function isSignedOut() {
  await signInChange;
  return call("GET", "session").then(
    () => false,
    (/** @type {Refusal} */ refusal) => refusal.status === 401,
  );
}

/** @returns {never} */
function silence() {
  throw new Refusal(`${headings.silent}.`, 0);
}

/** @param {string} text */
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/**
 * Posts a file of any size, and takes as long as that needs. Unlike fetch, it can tell how far it has got.
 * @param {string} path Under /api/v1/.
 * @param {Blob} file
 * @param {(part: number) => unknown} onProgress
 * @returns {Promise<unknown>}
 */
export function upload(path, file, onProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("POST", `/api/v1/${path}`);
    request.responseType = "json";
    request.upload.onprogress = ({ loaded, total }) => onProgress(loaded / total);
    request.onerror = () => reject(new Refusal("The file could not be read, or the server does not answer.", 0));
    request.onload = () => {
      if (request.status < 300) resolve(request.response);
      else reject(new Refusal(sentence(request.response?.error ?? request.statusText), request.status));
    };
    request.send(file);
  });
}
