// When the site last proved that its phones can rebuild it, and the button that has it try.
import { h } from "../../common/dom.js";
import { call } from "../api.js";
import { card, careful } from "../ui.js";
import { moment } from "../words.js";

/** @import { Rehearsal, Status } from "../types.js" */

/**
 * @param {string} title
 * @param {Rehearsal} rehearsal
 */
const outcome = (title, { time, matches, lost, summary }) =>
  h(
    "p",
    { class: matches && lost.length === 0 ? "quiet" : "problem" },
    `${title}, ${moment(time)}. ${summary.join(" ")}`,
  );

/** @param {Status} status */
export function rehearsalCard({ rehearsals: { running, last, sample, passed, failure } }) {
  const question = "Rebuild a scratch copy from the phones that are connected now? It changes no record.";
  return card(
    "Rehearsal",
    passed
      ? h("p", { class: "good" }, `Last passed: ${moment(passed)}.`)
      : h("p", { class: "warn" }, "None has passed on this server. Have a shift open the app, and try one."),
    last && outcome("The latest", last),
    sample && (!last || sample.time > last.time) && outcome("The daily sample", sample),
    failure && h("p", { class: "problem" }, `The latest could not be made: ${failure}.`),
    running
      ? h("progress", { max: running.pages || 1, value: running.done, "aria-label": "Rehearsing" })
      : careful("Rehearse a rebuild", question, () => call("POST", "rehearsals", {})),
    running && h("p", { role: "status" }, "Rehearsing. Staff can work as usual."),
  );
}
