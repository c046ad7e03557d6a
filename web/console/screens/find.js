// A search by name among all the patients who have ever come.
import { fill, h } from "../../common/dom.js";
import { patiently, siteTime } from "../across.js";
import { card, field, form, table } from "../ui.js";
import { count, number } from "../words.js";

/**
 * @typedef {object} Match
 * @property {string} key
 * @property {string} name
 * @property {string} [alias]
 * @property {string} [age]
 * @property {string} [born]
 * @property {boolean} in_care
 * @property {{ward: string, bed?: string}} place
 * @property {{arrived: number, outcome?: string}[]} stays
 */

/** @typedef {{patients: Match[], more: number, zone: string, standing_text: string}} Matches */

/** @param {Match} patient */
function whereNow({ in_care, place, stays }) {
  if (!in_care) return `Left: ${stays.at(-1)?.outcome}`;
  return ["In care", place.ward && `ward ${place.ward}`, place.bed && `bed ${place.bed}`].filter(Boolean).join(", ");
}

/** @param {Matches} matches */
function found({ patients, more, zone, standing_text }) {
  const when = siteTime(zone);
  const rows = patients.map((patient) => [
    h("bdi", {}, patient.key),
    h("bdi", {}, patient.name || patient.alias),
    patient.born ?? patient.age,
    patient.stays.slice(-1).map(({ arrived }) => when(arrived)),
    whereNow(patient),
  ]);
  const others = more > 0 && `, and ${number(more)} more. Give more of the name.`;
  return [
    h("h2", { role: "status" }, count(patients.length, "patient"), others),
    h("p", { class: "quiet" }, `Standing: ${standing_text}. Times are in ${zone}.`),
    rows.length > 0 && table(["Wristband", "Name", "Born, or age", "Last arrived", "Now"], rows),
  ];
}

/** @returns {HTMLElement} */
export function findCard() {
  const name = h("input", { required: true });
  const answer = h("div");
  const search = async () => {
    fill(answer);
    const matches = await patiently(`patients?${new URLSearchParams({ name: name.value })}`, answer);
    fill(answer, found(/** @type {Matches} */ (matches)));
  };
  return card("Find a patient", form("Find the patient", search, [field("Name or wristband", name)]), answer);
}
