// Questions across patients: by drug, carer and time, and by donation number.
import { fill, h } from "../../common/dom.js";
import { patiently, progressBar, siteTime } from "../across.js";
import { card, field, form, table } from "../ui.js";
import { count, number, some } from "../words.js";

/**
 * @typedef {object} Found
 * @property {string} id
 * @property {number} at
 * @property {string} [patient]
 * @property {string} [name]
 * @property {string} [unit]
 * @property {string} text
 * @property {string} [by]
 * @property {string} author
 */

/**
 * @typedef {object} Answer
 * @property {Found[]} records
 * @property {string[]} too_long
 * @property {import("../across.js").Progress} progress
 * @property {string} [next]
 * @property {string} zone
 * @property {string} standing_text
 */

/** More than anyone reads on one page. */
const mostShown = 2000;

/**
 * Gathers the parts of an answer, until it is complete or too long to show.
 * @param {URLSearchParams} question
 * @param {HTMLElement} place For the progress.
 * @returns {Promise<Answer>}
 */
async function gather(question, place) {
  /** @type {Found[]} */
  let records = [];
  /** @type {string[]} */
  const tooLong = [];
  for (;;) {
    const part = /** @type {Answer} */ (await patiently(`records?${question}`, place));
    records = records.concat(part.records);
    tooLong.push(...part.too_long);
    if (!part.next || records.length > mostShown || !place.isConnected) return { ...part, records, too_long: tooLong };
    question.set("after", part.next);
    fill(place, progressBar("Searching", part.progress));
  }
}

/** @param {Answer} answer */
function found({ records, too_long, next, zone, standing_text }) {
  const patients = new Set(records.flatMap(({ patient }) => patient ?? []));
  const cut = next !== undefined || records.length > mostShown;
  const when = siteTime(zone);
  const rows = records
    .slice(0, mostShown)
    .sort((a, b) => a.at - b.at)
    .map(({ at, patient, name, unit, text, by, author }) => [
      when(at),
      h("bdi", {}, patient),
      h("bdi", {}, name),
      [text, !patient && unit && h("span", { class: "quiet" }, ` (${unit})`)],
      by,
      author,
    ]);
  const heading = cut
    ? `More than ${number(mostShown)} records. These are only some of them: ask for a shorter time.`
    : `${count(records.length, "record")}, of ${count(patients.size, "patient")}`;
  return [
    h("h2", { role: "status", class: cut && "bad" }, heading),
    h("p", { class: "quiet" }, `Standing: ${standing_text}. Times are in ${zone}. Corrected records are left out.`),
    too_long.length > 0 && h("p", { class: "warn" }, `Too long to search in full: ${some(too_long)}.`),
    rows.length > 0 && table(["When", "Wristband", "Name", "Record", "By", "Phone"], rows),
  ];
}

/**
 * Shows the records that answer a question.
 * @param {URLSearchParams} question
 * @param {HTMLElement} place
 */
export async function showRecords(question, place) {
  fill(place);
  fill(place, found(await gather(question, place)));
}

export function questionCard() {
  const inputs = {
    drug: h("input"),
    carer: h("input"),
    donation: h("input"),
    from: h("input", { type: "datetime-local" }),
    to: h("input", { type: "datetime-local" }),
  };
  const answer = h("div");
  const ask = () =>
    showRecords(new URLSearchParams(Object.entries(inputs).map(([name, input]) => [name, input.value.trim()])), answer);
  const fields = [
    [field("Drug", inputs.drug), field("Carer or phone", inputs.carer), field("Donation number", inputs.donation)],
    [field("From", inputs.from), field("Until", inputs.to)],
  ].map((row) => h("div", { class: "row" }, row));
  return card(
    "Ask across patients",
    h("p", {}, "Fill in any of these. Times are the site's."),
    form("Find the records", ask, fields),
    answer,
  );
}
