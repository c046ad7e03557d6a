// The cover is what shows in place of the app: the first-run steps, the PIN pad, and notices.
import { fill, h } from "../common/dom.js";
import { part } from "./parts.js";
import { steady } from "./steady.js";
/** @import { Child } from "../common/dom.js" */

/**
 * Hides the app, with whatever is half typed in it, behind a page.
 * @param {string} title
 * @param {...Child} content
 */
export function cover(title, ...content) {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  fill(part("cover"), h("img", { src: "/app/icon.svg", alt: "" }), h("h1", {}, title), ...content);
  part("cover").hidden = false;
  part("app").hidden = true;
}

/** Shows the app again. */
export function uncover() {
  fill(part("cover"));
  part("cover").hidden = true;
  part("app").hidden = false;
  steady();
  part("app").dispatchEvent(new Event("uncovered"));
}

/** Whether the app is hidden. */
export const covered = () => part("app").hidden;

/** Resolves once the app is on show. */
export async function uncovered() {
  if (covered()) await new Promise((shown) => part("app").addEventListener("uncovered", shown, { once: true }));
}
