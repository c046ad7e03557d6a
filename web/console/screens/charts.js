// Charts to read, for a mirror. The server logs each reading.
import { fill, h } from "../../common/dom.js";
import { patiently } from "../across.js";
import { call, longPatience } from "../api.js";
import { card, field, form, table } from "../ui.js";
import { count, moment, zoneNote } from "../words.js";

/**
 * @typedef {object} Patient
 * @property {string} key
 * @property {string} name
 * @property {string} [alias]
 * @property {string} [sex]
 * @property {string} [age]
 * @property {string} [blood_group]
 * @property {string} [discharged]
 * @property {{ward: string, bed?: string}} place
 * @property {{substance: string, reaction?: string}[]} [allergies]
 * @property {{text: string, acknowledged: boolean}[]} [alerts]
 * @property {{text: string, stopped?: boolean, lapsed?: boolean, completed?: boolean}[]} [orders]
 */
/** @typedef {{time: number, author: string, text: string, struck?: boolean, missing?: boolean}} Line */
/** @typedef {{standing: {state: string, as_of: string, stale: boolean}, partial: boolean}} Mark */
/** @typedef {Mark & {lacks: string, records: number, patient: Patient, timeline: Line[]}} Chart */

const mostLines = 500;

/** @param {Mark} mark */
function age({ standing: { as_of: asOf, stale, state }, partial }) {
  const known = new Date(asOf).getFullYear() > 2000;
  const until = known ? `This is the site's record as of ${moment(asOf)}.` : "Nothing says how old this is.";
  const doubt = partial ? " Some records are missing here." : " It may lack later ones.";
  const sure = state === "whole" && !stale && !partial;
  return h("p", { class: sure ? "quiet" : "warn" }, until, !sure && doubt, ` ${zoneNote()}`);
}

/** @param {Patient} patient */
const allergiesOf = ({ allergies = [] }) =>
  allergies.map(({ substance, reaction }) => (reaction ? `${substance} (${reaction})` : substance)).join(", ");

/** @param {Chart} chart */
function chartPage(chart) {
  const { patient, timeline, lacks, records } = chart;
  const place = [patient.place.ward && `ward ${patient.place.ward}`, patient.place.bed && `bed ${patient.place.bed}`];
  const facts = [patient.sex, patient.age && `age ${patient.age}`, patient.blood_group];
  const orders = (patient.orders ?? []).filter((order) => !order.stopped && !order.lapsed && !order.completed);
  const lines = timeline
    .toReversed()
    .map(({ time, author, text, struck }) => [
      moment(new Date(time).toISOString()),
      struck ? [h("s", {}, text), " (withdrawn)"] : text,
      author,
    ]);
  return h(
    "section",
    { class: "card" },
    h("h2", {}, h("bdi", {}, patient.name || patient.alias || "No name"), " (", h("bdi", {}, patient.key), ")"),
    h(
      "p",
      {},
      [...facts, ...(patient.discharged ? [`left: ${patient.discharged}`] : place)].filter(Boolean).join(", "),
    ),
    age(chart),
    lacks && h("p", { class: "quiet" }, lacks),
    h(
      "p",
      { class: allergiesOf(patient) !== "" && "problem" },
      `Allergies: ${allergiesOf(patient) || "none recorded"}`,
    ),
    (patient.alerts ?? []).filter((alert) => !alert.acknowledged).map(({ text }) => h("p", { class: "warn" }, text)),
    orders.map(({ text }) => h("p", {}, `Order: ${text}`)),
    table(["Written", "Record", "By"], lines),
    records > lines.length && h("p", { class: "quiet" }, `And ${count(records - lines.length, "earlier record")}.`),
  );
}

/** @returns {import("../types.js").Screen} */
export function charts() {
  const [list, page, name] = [h("div"), h("div"), h("input")];
  /** @param {string} key */
  async function open(key) {
    fill(page, h("p", { class: "quiet" }, "Reading…"));
    const query = new URLSearchParams({ type: "patient", key, last: String(mostLines), partial: "" });
    await call("GET", `charts?${query}`, undefined, longPatience).then(
      (chart) => fill(page, chartPage(/** @type {Chart} */ (chart))),
      (/** @type {Error} */ error) => fill(page, h("p", { class: "problem" }, error.message)),
    );
    page.scrollIntoView();
  }
  async function find() {
    fill(page);
    const sought = name.value.trim();
    const path = sought ? `patients?${new URLSearchParams({ name: sought })}` : "board?ward=";
    const found = /** @type {Mark & {patients: Patient[], more?: number}} */ (
      await patiently(path, list, longPatience)
    );
    const rows = found.patients.map((patient) => [
      h("button", { onclick: () => open(patient.key) }, h("bdi", {}, patient.key)),
      h("bdi", {}, patient.name || patient.alias),
      patient.place.ward,
      patient.place.bed,
    ]);
    fill(
      list,
      h("h2", { role: "status" }, count(rows.length, "patient"), sought ? "" : " in care"),
      Boolean(found.more) && h("p", {}, "There are more. Give more of the name."),
      age(found),
      rows.length > 0 && table(["Wristband", "Name", "Ward", "Bed"], rows),
    );
  }
  const search = card(
    "Charts",
    h(
      "p",
      { class: "quiet" },
      "They can only be read here. Each reading goes in the site's access log, under your name.",
    ),
    form("Show the patients", find, field("Name or wristband (empty for all in care)", name)),
    list,
  );
  return { before: [page, search], live: () => h("div"), onMirror: true };
}
