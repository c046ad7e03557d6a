// Saves a file that the page holds.
import { h } from "./dom.js";

/**
 * @param {string} name
 * @param {string} base64 The file's bytes.
 */
export function saveFile(name, base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length).map((_, i) => text.charCodeAt(i));
  h("a", { href: URL.createObjectURL(new Blob([bytes])), download: name }).click();
}
