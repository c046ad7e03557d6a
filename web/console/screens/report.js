// The daily report: its counts, the patients behind each, and the items that it is made of.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { patiently, siteTime } from "../across.js";
import { serverFile } from "../files.js";
import { card, field, form, table } from "../ui.js";
import { day } from "../words.js";

/**
 * @typedef {object} Row
 * @property {string} code
 * @property {string} group
 * @property {string} label
 * @property {number[]} counts
 * @property {number} total
 * @property {{key: string, name: string, age_band: number, at: number}[]} patients
 */

/**
 * @typedef {object} Report
 * @property {string} site
 * @property {string} day
 * @property {string} zone
 * @property {string} made
 * @property {string[]} age_bands
 * @property {Row[]} rows
 * @property {Row[]} uncounted
 * @property {{state: string}} standing
 * @property {string} standing_text
 */

/**
 * @param {Report} report
 * @param {Row["patients"]} patients
 */
function patientTable({ age_bands, zone }, patients) {
  const when = siteTime(zone);
  return table(
    ["Wristband", "Name", "Age", "When"],
    patients.map(({ key, name, age_band, at }) => [
      h("bdi", {}, key),
      h("bdi", {}, name),
      age_bands[age_band],
      at > 0 && when(at),
    ]),
  );
}

/**
 * A count, which opens to its patients.
 * @param {Report} report
 * @param {Row} row
 * @param {number} [band] The default is all of them.
 */
function countCell(report, row, band) {
  const patients = row.patients.filter(({ age_band }) => band === undefined || age_band === band);
  if (patients.length === 0) return h("td", { class: "quiet" }, 0);
  const title = `${row.label}, ${band === undefined ? "all ages" : report.age_bands[band]}`;
  function onclick() {
    const close = h("button", { onclick: () => dialog.close() }, "Close");
    /** @type {HTMLDialogElement} */
    const dialog = h(
      "dialog",
      { class: "screen-only", onclose: () => dialog.remove() },
      h("div", { class: "beside" }, h("h2", {}, title), close),
      patientTable(report, patients),
    );
    document.body.append(dialog);
    dialog.showModal();
  }
  return h("td", {}, h("button", { onclick, title }, patients.length));
}

/** @param {Report} report */
function countTable(report) {
  const rows = [...report.rows, ...report.uncounted];
  const headings = ["", "", ...report.age_bands, "Total"];
  const lines = rows.map((row, i) => [
    row.group !== rows[i - 1]?.group && h("tr", {}, h("th", { colspan: headings.length }, row.group)),
    h(
      "tr",
      {},
      h("td", {}, row.code),
      h("td", {}, row.label),
      row.counts.map((_, band) => countCell(report, row, band)),
      countCell(report, row),
    ),
  ]);
  const head = headings.map((text) => h("th", { scope: "col" }, text));
  return h("table", { class: "counts" }, h("thead", {}, h("tr", {}, head)), h("tbody", {}, lines));
}

/**
 * Names patients, so it is not printed: the page leaves the site.
 * @param {Report} report
 */
const uncountedCard = (report) =>
  report.uncounted.length > 0 &&
  h(
    "div",
    { class: "screen-only" },
    card(
      "Records that could not be counted in full",
      h(
        "p",
        {},
        "Mend these in the app, with Details or a correction. For a past day, give its time under “Done earlier”.",
      ),
      report.uncounted.map((row) =>
        h(
          "details",
          { open: row.total <= 10 },
          h("summary", {}, `${row.label} (${row.total})`),
          patientTable(report, row.patients),
        ),
      ),
    ),
  );

/** @param {Report} report */
const page = (report) => [
  h(
    "section",
    { class: "standing report", "data-state": report.standing.state },
    h("h1", {}, `Daily report for ${day(report.day)}`),
    h("p", {}, `${report.site}. The day is in ${report.zone} time. Made ${siteTime(report.zone)(report.made)}.`),
    h("p", {}, h("strong", {}, "Standing: "), report.standing_text),
    h(
      "p",
      { class: "screen-only" },
      h("button", { class: "primary", onclick: () => print() }, "Print"),
      " ",
      serverFile("Save as CSV", `report?day=${report.day}&format=csv&partial`),
    ),
    countTable(report),
  ),
  uncountedCard(report),
];

function itemsCard() {
  const text = h("textarea", { rows: 16, spellcheck: "false" });
  const verdict = h("p", { class: "good", role: "status" });
  async function load() {
    text.value ||= /** @type {{table: string}} */ (await call("GET", "report-items")).table;
  }
  async function save() {
    fill(verdict);
    await call("POST", "report-items", { table: text.value });
    fill(verdict, "Saved. Each phone's forms will have these items once it has connected.");
  }
  return h(
    "details",
    { class: "card screen-only", ontoggle: load },
    h("summary", {}, "Change the items"),
    h("p", {}, "Records keep an item's code. Change a label freely, but never give an old code to something else."),
    form("Save the items", save, field("The items", text)),
    verdict,
  );
}

/** @returns {import("../types.js").Screen} */
export function dailyReport() {
  const date = h("input", { type: "date" });
  const shown = h("div");
  async function show() {
    const report = /** @type {Report} */ (await patiently(`report?day=${date.value}`, shown));
    date.value = report.day;
    fill(shown, page(report));
  }
  const chooser = form("Show the report", show, field("Day", date));
  chooser.classList.add("card", "row", "screen-only");
  setTimeout(() => chooser.isConnected && chooser.requestSubmit()); // today's, once the screen is on the page
  return { before: [chooser, shown], live: () => h("div"), after: itemsCard(), onMirror: true };
}
