// Joins the charts of a patient who was registered twice. Both are shown before anything is written.
import { fill, h } from "../../common/dom.js";
import { call } from "../engine.js";
import { current, leave } from "../navigation.js";
import { button, patientHeading } from "../parts.js";
import { count, dotted, reason } from "../words.js";
import { read, required, text } from "./fields.js";
import { formScreen, patient } from "./form.js";
import { wearer } from "./identity.js";
import { splitForm } from "./split.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Body, Chart } from "../types.js" */

/**
 * @param {string} title
 * @param {Chart} chart
 */
const side = (title, chart) => [
  h("h2", {}, title),
  patientHeading(chart),
  h("small", {}, dotted(chart.complaint, count(chart.records, "record"))),
  !chart.complete && h("p", { class: "lacks caution" }, chart.lacks),
];

/**
 * What two charts say differently, which is the best sign that they are two people.
 * @param {Chart} a
 * @param {Chart} b
 */
function differences(a, b) {
  /** @type {Record<string, (chart: Chart) => string | undefined>} */
  const facts = {
    name: ({ name }) => name,
    sex: ({ sex }) => (sex === "unknown" ? "" : sex),
    age: ({ age }) => age,
    "blood group": ({ blood_group }) => blood_group,
    triage: ({ triage }) => triage.category,
    place: ({ discharged, place }) => (discharged ? `discharged: ${discharged}` : place.ward),
  };
  return Object.entries(facts)
    .filter(([, of]) => of(a) && of(b) && of(a) !== of(b))
    .map(([fact, of]) => `${fact} (${of(a)}; ${of(b)})`);
}

/** How long the server is given to send a chart, in milliseconds. */
const patience = 3000;

/**
 * A chart, once the server has sent it. The phone may have had only a card, if the patient had left.
 * @param {string} key
 */
async function fetched(key) {
  for (const until = performance.now() + patience; ;) {
    const chart = await call("chart", { key, lines: 0 });
    if (chart.complete || performance.now() > until || !(await call("status")).online) return chart;
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

/**
 * @param {Chart} duplicate
 * @param {Chart} stays
 */
function confirmForm(duplicate, stays) {
  const staying = h("div", {}, ...side("The chart that stays", stays));
  /** @param {Body} body */
  const prepare = async (body) => {
    const now = await call("chart", { key: stays.key, lines: 0 });
    fill(staying, ...side("The chart that stays", now));
    const into = now.key;
    const differing = differences(duplicate, now);
    const warnings = [];
    if (!stays.complete && now.records > stays.records)
      warnings.push("More of the chart that stays has come. Read it.");
    if (differing.length > 0)
      warnings.push(`They differ in ${differing.join(", ")}. Be sure that they are one person.`);
    return { body: { ...body, into }, also: [patient(into)], warnings };
  };
  const fields = [
    ...side("This chart", duplicate),
    staying,
    h("p", {}, "These will share one chart, and both wristbands will open it. To undo that, correct the merge."),
    text("reason", "How you know"),
  ];
  // It joins the two wristbands that staff chose, so that undoing an earlier merge of either does not part them.
  return formScreen(patient(duplicate.key), {
    title: "Merge",
    kind: "merge",
    fields,
    prepare,
  });
}

/**
 * Asks for the other wristband. It writes nothing.
 * @param {Chart} chart
 * @returns {Screen}
 */
export function mergeForm(chart) {
  const problem = h("div", { role: "alert" });
  async function compare() {
    const typed = String(read(form).into);
    const other = await wearer(typed);
    if (!other) throw new Error(`This phone knows no wristband ${typed}. Open it under Find first`);
    if (chart.keys.includes(other.key)) throw new Error(`${other.key} is this chart already`);
    const stays = await fetched(other.key);
    if (current() === screen) await leave(confirmForm(chart, stays));
  }
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return compare().catch((error) => fill(problem, h("p", { class: "problem" }, reason(error))));
  };
  const form = h(
    "form",
    { onsubmit },
    h("p", {}, "For a patient who was registered twice."),
    text("into", "The wristband that stays", { ...required, autocapitalize: "characters" }),
    problem,
    h("button", { class: "primary wide" }, "Compare"),
  );
  const split = button("Two people on this chart? Split it", async () => leave(await splitForm(chart)), "wide");
  const screen = { title: "Merge", draw: () => [patientHeading(chart), form, split] };
  return screen;
}
