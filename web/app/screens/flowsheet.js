// A patient's measurements over time: vital signs, fluids in and out, and laboratory results.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { labsForm } from "../forms/requests.js";
import { descriptorOf, descriptors, labelled } from "../kinds.js";
import { refresh } from "../navigation.js";
import { button, patientHeading } from "../parts.js";
import { capital, when } from "../words.js";
import { formButtons } from "./buttons.js";
import { flagCard } from "./flag.js";
import { grid } from "./grid.js";
import { vitalsPlots } from "./plot.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Balance, Column, Flowsheet } from "../types.js" */

const setsAtATime = 12;

/** The fields of a set of vital signs, in the order in which its line has them. */
function signs() {
  const { fields = [], line } = descriptorOf("vitals");
  const names = (line?.parts ?? []).flatMap((part) => part.fields);
  return names.flatMap((name) => fields.filter((field) => field.name === name));
}

/** @param {boolean} out The ways by which fluid leaves the body, or else those by which it enters. */
const routes = (out) =>
  descriptors()
    .flatMap(({ fields = [] }) => fields)
    .flatMap(({ balance }) => (balance && Boolean(balance.out) === out ? balance.route : []));

/** @param {Column[]} columns */
const times = (columns) => columns.map(({ at }) => when(at));

/** @param {Column[]} sets */
function vitalsGrid(sets) {
  const scores = sets.map(
    ({ score }) => score && { text: `${score.partial ? "≥" : ""}${score.points}`, abnormal: Boolean(score.level) },
  );
  const rows = signs().map(({ name, label }) => ({
    label: labelled(label),
    cells: sets.map(({ cells }) => cells[name]),
  }));
  return grid(times(sets), [{ label: sets[0]?.score?.name ?? "", cells: scores, total: true }, ...rows]);
}

/** @param {Balance[]} days */
function fluidsGrid(days) {
  const ml = (/** @type {number | undefined} */ n) => (n === undefined ? n : { text: String(Math.round(n * 10) / 10) });
  /** @param {string} name */
  const route = (name) => ({ label: capital(term("fluid", name)), cells: days.map((day) => ml(day.by_route[name])) });
  const balances = days.map((day) => ({ text: `${day.in > day.out ? "+" : ""}${ml(day.in - day.out)?.text}` }));
  const unmeasured = days.reduce((sum, day) => sum + day.unmeasured, 0);
  const headings = days.map((_, i) => t(`flowsheet.day${i}`));
  return [
    grid(headings, [
      ...routes(false).map(route),
      { label: t("flowsheet.in"), cells: days.map((day) => ml(day.in)), total: true },
      ...routes(true).map(route),
      { label: t("flowsheet.out"), cells: days.map((day) => ml(day.out)), total: true },
      { label: t("flowsheet.balance"), cells: balances, total: true },
    ]),
    unmeasured > 0 && h("p", { class: "lacks caution" }, t("flowsheet.unmeasured", { n: unmeasured })),
  ];
}

/** @param {Flowsheet} sheet */
function labsGrid({ labs, other_results }) {
  const panels = labs.map(({ cells }) => new Map(Object.entries(cells))); // staff name some of the tests
  const tests = [...new Set(panels.flatMap((panel) => [...panel.keys()]))];
  const rows = tests.map((test) => ({ label: term("test", test), cells: panels.map((panel) => panel.get(test)) }));
  return [
    (labs.length > 0 || other_results.length === 0) && grid(times(labs), rows),
    ...other_results.map(({ text, at }) => h("p", { class: "card" }, text, h("small", {}, when(at)))),
  ];
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function flowsheetScreen(key) {
  const query = { key, lines: setsAtATime };
  const showEarlier = () => {
    query.lines += 3 * setsAtATime;
    return refresh(true);
  };
  const draw = async () => {
    const sheet = await call("flowsheet", query);
    const { chart, vitals } = sheet;
    return [
      patientHeading(chart),
      flagCard(chart),
      !chart.complete && h("p", { class: "lacks caution" }, chart.lacks),
      h(
        "div",
        { class: "grid three" },
        formButtons(chart, "trends", [{ place: 30, label: t("flowsheet.labs"), form: () => labsForm(chart) }]),
      ),
      h("h2", {}, t("flowsheet.vitals_heading")),
      vitalsGrid(vitals),
      vitals[0]?.score?.age_unknown && h("small", { class: "caution" }, t("flag.age_unknown")),
      vitalsPlots(vitals),
      h("h2", {}, t("flowsheet.fluids_heading")),
      fluidsGrid(sheet.fluids),
      sheet.fluids_in_doubt > 0 &&
        h("p", { class: "lacks caution" }, t("flowsheet.stay_in_doubt", { n: sheet.fluids_in_doubt })),
      h("h2", {}, t("flowsheet.labs_heading")),
      labsGrid(sheet),
      sheet.earlier > 0 && button(t("history.earlier", { n: sheet.earlier }), showEarlier, "wide"),
    ];
  };
  return { title: t("flowsheet.title"), live: true, draw };
}
