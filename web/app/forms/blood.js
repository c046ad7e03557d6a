// Forms for a blood unit's way from the cold store to a patient.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { capital, dotted } from "../words.js";
import { choice, groups, moment, number, required, text, tick } from "./fields.js";
import { chartForm, formScreen } from "./form.js";
/** @import { Form } from "./form.js" */
/** @import { Body, Chart, Unit } from "../types.js" */

/** @param {string} key */
const bloodUnit = (key) => ({ type: "blood_unit", key });

const labelFields = () => [
  text("number", "Donation number, then the boxed character", { ...required, autocapitalize: "characters" }),
  text("code", "Product code", { autocapitalize: "characters" }),
  h("small", {}, "For blood that was collected here, give the bag's own number, such as WBB-014."),
];

/**
 * Checks the label's number, and gives the rest of the form apart.
 * @param {Body} filled
 * @param {{ patient?: string, receiving?: boolean, product?: string, expires?: Body[string] }} [use] What to warn of: giving it to a patient, or receiving it.
 */
async function checkLabel({ number, code = "", ...body }, use) {
  const label = { number: String(number), code: String(code), at: Number(body.at ?? 0), ...use };
  return { body, ...(await call("checkUnit", label)) };
}

export function receiveForm() {
  /** @param {Body} filled */
  const prepare = async ({ last_day, ...filled }) => {
    if (last_day && filled.expires) throw new Error("Give the expiry once: its date, or its date and time");
    const expires = filled.expires ?? last_day; // a date lasts to the end of that day
    const receipt = { receiving: true, product: String(filled.product), expires };
    const { key, body, warnings } = await checkLabel({ ...filled, expires }, receipt);
    return { entity: bloodUnit(key), body, warnings };
  };
  const fields = [
    labelFields(),
    choice("group", "Group", groups, { required: true }),
    choice("product", "Product", ["red_cells", "whole_blood", "plasma", "platelets"], { required: true }),
    text("last_day", "Expiry date", { type: "date", min: "2002-01-01" }),
    moment("expires", "Or its date and time, if the label gives both"),
    text("holder", "Kept in"),
  ];
  return formScreen(bloodUnit(""), { title: "Receive blood", kind: "blood_receive", fields, prepare });
}

/** @param {Chart} chart */
export function transfusionForm(chart) {
  /** @param {Body} filled */
  const prepare = async (filled) => {
    const { key, body, warnings } = await checkLabel(filled, { patient: chart.key });
    return { body, also: [bloodUnit(key)], warnings };
  };
  const fields = [
    labelFields(),
    number("volume_ml", "Volume, ml"),
    tick("emergency", "Emergency release"),
    text("reaction", "Reaction, if any"),
  ];
  return chartForm(chart, { title: "Transfuse", kind: "transfusion", fields, prepare });
}

/**
 * @param {Unit} unit
 * @param {Form} form
 */
function unitForm({ key: label, same_as, group, product }, form) {
  const key = same_as ?? label;
  const heading = h(
    "p",
    { class: "card" },
    h("strong", {}, dotted(group, capital(product ?? "blood"))),
    h("small", {}, key),
  );
  return formScreen(bloodUnit(key), { heading, ...form });
}

/**
 * Warns of a unit that should not leave the cold store, go back to it, or be thrown away, when that was done.
 * @param {Unit} unit
 * @param {"out" | "back" | "away"} moving
 * @returns {Form["prepare"]}
 */
const checkMovement = (unit, moving) => async (body) => {
  const { warnings } = await call("checkUnit", { number: unit.key, code: "", moving, at: Number(body.at ?? 0) });
  return { body, warnings };
};

/** @param {Unit} unit */
export function handoverForm(unit) {
  const fields = [text("to", "To whom, or where", required)];
  return unitForm(unit, { title: "Hand over", kind: "blood_handover", fields, prepare: checkMovement(unit, "out") });
}

/** @param {Unit} unit */
export function returnForm(unit) {
  const fields = [text("holder", "Kept in")];
  return unitForm(unit, { title: "Back to stock", kind: "blood_return", fields, prepare: checkMovement(unit, "back") });
}

/** @param {Unit} unit */
export function discardForm(unit) {
  const fields = [text("reason", "Why", required)];
  return unitForm(unit, { title: "Discard", kind: "blood_discard", fields, prepare: checkMovement(unit, "away") });
}
