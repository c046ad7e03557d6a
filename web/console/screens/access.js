// Questions of the access log.
import { fill, h } from "../../common/dom.js";
import { call, longPatience } from "../api.js";
import { card, field, form, table } from "../ui.js";
import { count, moment, number, some, zoneNote } from "../words.js";

/**
 * @typedef {object} Access
 * @property {string} time
 * @property {string} who
 * @property {boolean} verified
 * @property {string} [phone]
 * @property {string} action
 * @property {{type: string, key: string}} [chart]
 * @property {string} [detail]
 */

/** @typedef {{from: string, until: string}} Cut */
/** @typedef {{entries: Access[], more: boolean, missing: number, unsafe: number, away: string[], cuts: Cut[]}} Answer */

/** @type {Record<string, string>} */
const actions = {
  opened_chart: "Opened the chart",
  opened_note: "Opened a restricted note that names them",
  overrode_note: "Gave a reason to open a restricted note",
  printed_chart: "Opened the summary to print",
  read_list: "Read a list",
  exported: "Took records of many patients",
  acted: "Changed the site",
  signed_in: "Signed in",
  failed_sign_in: "A wrong PIN was given in this name",
  gave_no_pin: "Went on without a PIN",
};

/** The newest few lines are always still on their way to the phones. */
const usuallyUnsafe = 100;

/** @param {Answer} answer */
function found({ entries, more, missing, unsafe, away, cuts }) {
  const rows = entries.map(({ time, who, verified, phone, action, chart, detail }) => [
    moment(time),
    [h("bdi", {}, who || "Unnamed"), !verified && h("span", { class: "quiet" }, " (no PIN)")],
    phone ? h("bdi", {}, phone) : h("span", { class: "quiet" }, "The server"),
    h(
      "span",
      { class: action === "overrode_note" && "warn" },
      action === "exported" && chart ? "Took this patient's records" : (actions[action] ?? action),
    ),
    h("bdi", {}, chart?.key),
    h("bdi", {}, detail),
  ]);
  return [
    h("h2", { role: "status" }, `${more ? "The newest " : ""}${count(rows.length, "line")} of the log`),
    missing > 0 &&
      h("p", { class: "problem" }, `Lines that have not come back from the phones: at least ${number(missing)}.`),
    cuts.map(({ from, until }) =>
      h(
        "p",
        { class: "quiet" },
        `An earlier server's last lines may be lacking, between ${moment(from)} and ${moment(until)}.`,
      ),
    ),
    unsafe > usuallyUnsafe &&
      h(
        "p",
        { class: "problem" },
        `${count(unsafe, "line")} would be lost with this server. Too few phones with room are connected.`,
      ),
    away.length > 0 &&
      h("p", { class: "warn" }, `These may have more, which they have not handed over: ${some(away)}.`),
    h("p", { class: "quiet" }, `One line stands for the same reading over the next twelve hours. ${zoneNote()}`),
    rows.length > 0 && table(["When", "Who", "On", "What", "Chart", "Detail"], rows),
  ];
}

export function accessCard() {
  const [key, who, answer] = [h("input"), h("input"), h("div")];
  async function ask() {
    fill(answer);
    const query = new URLSearchParams({ key: key.value.trim(), who: who.value.trim() });
    fill(answer, found(/** @type {Answer} */ (await call("GET", `access?${query}`, undefined, longPatience))));
  }
  const fields = [field("Wristband, or nothing for the whole log", key), field("Only this carer, phone or token", who)];
  return h(
    "div",
    { class: "screen-only" },
    card("Who has seen this chart?", form("Show the log", ask, fields), answer),
  );
}
