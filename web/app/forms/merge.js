// Joins the charts of a patient who was registered twice. Both are shown before anything is written.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { current, leave, openWhenMade } from "../navigation.js";
import { button, patientHeading } from "../parts.js";
import { dotted, reason } from "../words.js";
import { read, required, text } from "./fields.js";
import { question } from "./findings.js";
import { formScreen, patient } from "./form.js";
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
  h("small", {}, dotted(chart.complaint, t("list.records", { n: chart.records }))),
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
    sex: ({ sex }) => (sex === "unknown" ? "" : term("sex", sex)),
    age: ({ age }) => age,
    blood_group: ({ blood_group }) => blood_group,
    triage: ({ triage }) => term("category", triage.category),
    place: ({ discharged, place }) =>
      discharged
        ? t("merge.discharged", { outcome: term("outcome", discharged) })
        : dotted(place.ward, a.place.bed && b.place.bed && t("patient.bed", { bed: place.bed })),
  };
  return Object.entries(facts)
    .filter(([, of]) => of(a) && of(b) && of(a) !== of(b))
    .map(([fact, of]) => t(`merge.differs.${fact}`, { first: of(a), second: of(b) }));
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
  const staying = h("div", {}, ...side(t("merge.stays"), stays));
  /** @param {Body} body */
  const prepare = async (body) => {
    await call("checkWristband", stays.key); // which fetches what colleagues have just recorded on it
    const now = await call("chart", { key: stays.key, lines: 0 });
    fill(staying, ...side(t("merge.stays"), now));
    const into = now.key;
    const differing = differences(duplicate, now);
    const questions = [];
    if (!stays.complete && now.records > stays.records)
      questions.push(question("merge.more_came", t("merge.more_came")));
    if (differing.length > 0) questions.push(question("merge.differ", t("merge.differ", { facts: differing })));
    return { body: { ...body, into }, also: [patient(into)], questions };
  };
  const fields = [
    ...side(t("merge.this"), duplicate),
    staying,
    h("p", {}, t("merge.hint")),
    text("reason", t("merge.how_known")),
  ];
  // It joins the two wristbands that staff chose, so that undoing an earlier merge of either does not part them.
  return formScreen(patient(duplicate.key), {
    title: t("chart.merge"),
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
    const { exact, matches, twin } = await call("find", typed);
    const [first, second] = exact ? matches : [];
    const other = twin && first && chart.keys.includes(first.key) ? second : first; // staff may have only one keyboard
    if (!other) throw new Error(t("merge.unknown", { wristband: typed }));
    if (chart.keys.includes(other.key)) throw new Error(t("merge.same", { wristband: other.key }));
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
    h("p", {}, t("merge.purpose")),
    text("into", t("merge.into"), { ...required, autocapitalize: "characters" }),
    problem,
    h("button", { class: "primary wide" }, t("merge.compare")),
  );
  const split = button(t("merge.split_instead"), () => openWhenMade(() => splitForm(chart), leave), "wide");
  const screen = { title: t("chart.merge"), draw: () => [patientHeading(chart), form, split] };
  return screen;
}
