// Prints, and saves files. A browser does both itself. Android's web view does neither, so there the app's shell does.
import { saveFile as download } from "../common/save.js";

/**
 * @typedef {object} Shell
 * @property {() => void} print
 * @property {(base64: string, first: boolean) => void} writePart
 * @property {(name: string) => void} saveAs
 */

const shell = /** @type {{lifeboatShell?: Shell}} */ (globalThis).lifeboatShell;

/** A multiple of four, so that each part is base64 by itself. */
const partLength = 64 * 1024;

if (shell) window.print = () => shell.print();

/**
 * @param {string} name
 * @param {string} base64
 */
export function saveFile(name, base64) {
  if (shell) {
    for (let at = 0; at < base64.length; at += partLength) shell.writePart(base64.slice(at, at + partLength), at === 0);
    return shell.saveAs(name);
  }
  download(name, base64);
}
