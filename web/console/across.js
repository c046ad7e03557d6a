// What the reads across many patients share.
import { fill, h } from "../common/dom.js";
import { call, Refusal } from "./api.js";
import { number } from "./words.js";

/** @typedef {{read: number, of: number}} Progress */

/**
 * @param {string} doing
 * @param {Progress} progress
 */
export const progressBar = (doing, { read, of }) =>
  h(
    "div",
    { class: "card" },
    h("p", {}, `${doing}: ${number(read)} of ${number(of)} charts`),
    h("progress", { max: Math.max(of, 1), value: read }),
  );

/**
 * Asks until the server has read every chart, and shows how far it has got. It takes what there is, even in a rebuild,
 * so the caller must show the answer's standing.
 * @param {string} path With a query.
 * @param {HTMLElement} place It is empty afterwards.
 * @param {number} [patience] For each answer, in milliseconds.
 */
export async function patiently(path, place, patience) {
  try {
    for (;;) {
      try {
        return await call("GET", `${path}&partial`, undefined, patience);
      } catch (error) {
        const progress = error instanceof Refusal && /** @type {Progress | undefined} */ (error.detail.progress);
        if (!progress || !place.isConnected) throw error;
        fill(place, progressBar("Reading", progress));
      }
    }
  } finally {
    fill(place);
  }
}

/**
 * Gives a function that puts a moment as the site's clocks show it.
 * @param {string} zone A name such as Africa/Nairobi, or an offset such as UTC+03:00.
 */
export function siteTime(zone) {
  const timeZone = zone.replace(/^UTC(?=[+-])/, "");
  const format = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short", timeZone });
  return (/** @type {number | string} */ moment) => format.format(new Date(moment));
}
