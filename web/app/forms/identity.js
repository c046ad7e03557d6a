// Forms for who a patient is, and where.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { open } from "../navigation.js";
import { chartScreen } from "../screens/chart.js";
import { nameOf } from "../words.js";
import { choice, groups, pair, required, text } from "./fields.js";
import { chartForm, formScreen, patient } from "./form.js";
/** @import { Body, Chart, Summary } from "../types.js" */

/** @param {Partial<Summary>} known */
const personalFields = (known) => [
  choice("sex", "Sex", ["female", "male", "unknown"], { chosen: known.sex }),
  text("age", "Age", { value: known.age }),
  text("complaint", "Complaint", { value: known.complaint }),
  choice("blood_group", "Blood group, if known", groups, { chosen: known.blood_group }),
];

/** @param {Summary["place"]} place */
const placeFields = ({ ward }) => pair(text("ward", "Ward", { value: ward }), text("bed", "Bed"));

/** @param {string} wristband */
async function wearer(wristband) {
  const [best] = await call("find", wristband);
  return best?.key.toLowerCase() === wristband.toLowerCase() ? best : undefined;
}

/** @param {string} ward */
export function registerForm(ward) {
  /** @param {Body} filled */
  const prepare = async ({ wristband, ...body }) => {
    const taken = await wearer(String(wristband));
    const key = taken?.key ?? String(wristband);
    const warnings = taken && [
      `${key} already belongs to ${taken.name || "a patient"}. This would change their details.`,
    ];
    return { entity: patient(key), body, warnings, next: chartScreen(key) };
  };
  const fields = [
    text("wristband", "Wristband", { ...required, maxlength: 60, autocapitalize: "characters" }),
    text("name", "Name", { autocapitalize: "words" }),
    placeFields({ ward }),
    personalFields({}),
  ];
  return formScreen(patient(""), { title: "Register", kind: "register", fields, prepare });
}

/**
 * Opens the form for a patient who cannot say who they are.
 * @param {string} ward
 */
export async function registerUnknown(ward) {
  const { key, alias } = await call("unknown");
  const heading = h(
    "div",
    { class: "heading" },
    h("p", {}, "Write this on the wristband, and call them by it:"),
    h("strong", { class: "name" }, `“${alias}”`, h("br"), key),
  );
  const fields = [placeFields({ ward }), personalFields({})];
  /** @param {Body} body */
  const prepare = (body) => ({ body: { ...body, alias }, next: chartScreen(key) });
  return open(formScreen(patient(key), { title: "Unknown patient", kind: "register", heading, fields, prepare }));
}

/** @param {Chart} chart */
export function detailsForm(chart) {
  const fields = [text("name", "Name", { value: chart.name, autocapitalize: "words" }), personalFields(chart)];
  const shown = new Map(Object.entries(chart));
  /**
   * Only what was changed is written. The rest would undo whatever someone else has corrected meanwhile.
   * @param {Body} filled
   */
  const prepare = (filled) => {
    const changes = Object.entries(filled).filter(([field, value]) => value !== shown.get(field));
    if (changes.length === 0) throw new Error("Nothing has been changed");
    return { body: Object.fromEntries(changes) };
  };
  return chartForm(chart, { title: "Details", kind: "register", fields, prepare });
}

/** @param {Chart} chart */
export const moveForm = (chart) =>
  chartForm(chart, { title: "Move", kind: "move", fields: [placeFields(chart.place)] });

/** @param {Chart} chart */
export function dischargeForm(chart) {
  const fields = [
    choice("outcome", "Outcome", ["home", "transferred", "left", "died"], { required: true }),
    text("to", "Where to"),
    text("note", "Note"),
  ];
  return chartForm(chart, { title: "Discharge", kind: "discharge", fields });
}

/** @param {Chart} chart */
export function mergeForm(chart) {
  /** @param {Body} body */
  const prepare = async (body) => {
    const other = await wearer(String(body.into));
    if (!other) throw new Error(`This phone knows no wristband ${body.into}. Open it under Find first`);
    if (chart.keys.includes(other.key)) throw new Error(`${other.key} is this chart already`);
    const warnings = [
      `${nameOf(chart)} and ${other.name || other.key} will share one chart. Be sure that they are one person.`,
    ];
    return { body: { ...body, into: other.key }, also: [patient(other.key)], warnings };
  };
  const fields = [
    h("p", {}, "For a patient who was registered twice. Both wristbands keep working. To undo it, correct the record."),
    text("into", "The wristband that stays", required),
    text("reason", "How you know"),
  ];
  return chartForm(chart, { title: "Merge", kind: "merge", fields, prepare });
}
