// Forms for who a patient is, and where.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { current, open } from "../navigation.js";
import { chartScreen } from "../screens/chart.js";
import { dotted, nameOf } from "../words.js";
import { choice, groups, pair, read, required, text } from "./fields.js";
import { chartForm, formScreen, patient } from "./form.js";
import { reportTicks } from "./ticks.js";
/** @import { Body, Chart, Summary } from "../types.js" */

/** @param {Partial<Summary>} known */
const personalFields = (known) => [
  choice("sex", "Sex", ["female", "male", "unknown"], { chosen: known.sex, optional: true }),
  text("age", "Age", { value: known.age }),
  text("complaint", "Complaint", { value: known.complaint }),
  choice("blood_group", "Blood group, if known", groups, { chosen: known.blood_group, optional: true }),
];

/** @param {Summary["place"]} place */
const placeFields = ({ ward }) => pair(text("ward", "Ward", { value: ward }), text("bed", "Bed"));

/** @param {string} wristband */
export async function wearer(wristband) {
  const { exact, matches } = await call("find", wristband);
  return exact ? matches[0] : undefined;
}

/**
 * Warns of a ward that no phone belongs to, which is often a slip.
 * @param {Body} body
 */
async function wardWarnings({ ward }) {
  if (!ward) return [];
  const { staffed, wards } = await call("checkWard", String(ward));
  if (staffed || wards.length === 0) return [];
  return [
    `No phone belongs to “${ward}”. The wards are: ${wards.join(", ")}. The patient will keep their present board and bed.`,
  ];
}

/**
 * @param {string} key
 */
async function takenWarning(key) {
  const chart = await call("chart", { key, lines: 0 });
  const who = dotted(nameOf(chart), chart.sex, chart.age && `age ${chart.age}`);
  const returns =
    chart.discharged === "died"
      ? "This does not admit them: if they are alive, correct the death"
      : "This admits them again. For the last stay's paperwork, open their chart";
  const effect = chart.discharged ? `(discharged: ${chart.discharged}). ${returns}` : "and is in use";
  return `${key} already belongs to ${who} ${effect}. For anyone else, use another wristband.`;
}

/**
 * @param {string} ward
 * @param {string} [wristband]
 */
export function registerForm(ward, wristband) {
  /** @param {Body} filled */
  const prepare = async ({ wristband, ...body }) => {
    const taken = await wearer(String(wristband));
    const key = taken?.key ?? String(wristband);
    const warnings = [...(taken ? [await takenWarning(key)] : []), ...(await wardWarnings(body))];
    return { entity: patient(key), body: { ...body, admit: true }, warnings, next: chartScreen(key) };
  };
  const fields = [
    text("wristband", "Wristband", { ...required, value: wristband, maxlength: 60, autocapitalize: "characters" }),
    text("name", "Name", { autocapitalize: "words" }),
    placeFields({ ward }),
    personalFields({}),
    reportTicks("register"),
  ];
  return formScreen(patient(""), { title: "Register", kind: "register", fields, prepare });
}

/**
 * Opens the form for a patient who cannot say who they are.
 * @param {string} ward
 */
export async function registerUnknown(ward) {
  const board = current();
  const { key, alias } = await call("unknown");
  if (current() !== board) return; // the first press of a double one has opened its form
  const heading = h(
    "div",
    { class: "heading" },
    h("p", {}, "Write this on the wristband, and call them by it:"),
    h("strong", { class: "name" }, `“${alias}”`, h("br"), key),
  );
  const fields = [placeFields({ ward }), personalFields({}), reportTicks("register")];
  /** @param {Body} body */
  const prepare = async (body) => ({
    body: { ...body, alias, admit: true },
    warnings: await wardWarnings(body),
    next: chartScreen(key),
  });
  const screen = formScreen(patient(key), { title: "Unknown patient", kind: "register", heading, fields, prepare });
  screen.unrecorded = `“${alias}”, ${key}, is not registered. If that is on a wristband, go back and record it.`;
  return open(screen);
}

const details = /** @type {const} */ (["name", "sex", "age", "complaint", "blood_group"]);

/** @param {Chart} chart */
export function detailsForm(chart) {
  // Details differ in no known order, and recording the right ones settles that, though they are those that are shown.
  const inDoubt = chart.alerts.some((alert) => alert.kind === "order" && alert.remedy?.includes("Details"));
  const fields = [
    text("name", "Name", { value: chart.name, autocapitalize: "words" }),
    inDoubt && chart.alias ? text("alias", "Alias", { ...required, value: chart.alias }) : [],
    personalFields(chart),
    reportTicks("register", chart.report_items),
  ];
  const shown = new Map(Object.entries(chart));
  // A value that no button stands for, such as "F" or "A pos", was never shown, so it cannot have been taken away.
  const hadValue = new Set(Object.keys(read(h("form", {}, personalFields(chart)))));
  if (chart.name) hadValue.add("name");
  /**
   * Only what was changed is written. The rest would undo whatever someone else has corrected meanwhile.
   * @param {Body} filled
   */
  const prepare = (filled) => {
    const confirmed = inDoubt ? ["complaint", "alias"] : [];
    const changes = Object.entries(filled).filter(
      ([field, value]) => value !== shown.get(field) || confirmed.includes(field),
    );
    const clear = details.filter(
      (field) => (hadValue.has(field) || confirmed.includes(field)) && filled[field] === undefined,
    );
    if (changes.length + clear.length === 0) throw new Error("Nothing has been changed");
    return { body: { ...Object.fromEntries(changes), ...(clear.length > 0 && { clear }) } };
  };
  return chartForm(chart, { title: "Details", kind: "register", fields, prepare });
}

/** @param {Chart} chart */
export function moveForm(chart) {
  /** @param {Body} body */
  const prepare = async (body) => {
    if (!body.ward && !body.bed) throw new Error("Give a ward or a bed");
    return { body, warnings: body.ward === chart.place.ward ? [] : await wardWarnings(body) };
  };
  return chartForm(chart, { title: "Move", kind: "move", fields: [placeFields(chart.place)], prepare });
}

/** @param {Chart} chart */
export function dischargeForm(chart) {
  const fields = [
    choice("outcome", "Outcome", ["home", "transferred", "left", "died"], { required: true }),
    text("to", "Where to"),
    text("note", "Note"),
    reportTicks("discharge"),
  ];
  return chartForm(chart, { title: "Discharge", kind: "discharge", fields });
}
