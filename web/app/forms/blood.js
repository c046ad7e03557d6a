// Forms for a blood unit's way from the cold store to a patient.
import { fill, h } from "../../common/dom.js";
import { call } from "../engine.js";
import { leave } from "../navigation.js";
import { unitScreen } from "../screens/blood.js";
import { capital, dotted, reason } from "../words.js";
import { choice, groups, moment, number, read, required, text, tick } from "./fields.js";
import { chartForm, formScreen } from "./form.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Form } from "./form.js" */
/** @import { Body, Chart, Unit } from "../types.js" */

/** @param {string} key */
const bloodUnit = (key) => ({ type: "blood_unit", key });

const labelFields = () => [
  text("number", "Donation number, then the boxed character", { ...required, autocapitalize: "characters" }),
  text("code", "Product code", { autocapitalize: "characters" }),
];

/**
 * Checks the label's number, and gives the rest of the form apart.
 * @param {Body} filled
 * @param {{ patient?: string, receiving?: boolean }} [use] What to warn of: giving it to a patient, or receiving it.
 */
async function checkLabel({ number, code = "", ...body }, use) {
  return { body, ...(await call("checkUnit", { number: String(number), code: String(code), ...use })) };
}

export function receiveForm() {
  /** @param {Body} filled */
  const prepare = async (filled) => {
    const { key, body, warnings } = await checkLabel(filled, { receiving: true });
    return { entity: bloodUnit(key), body, warnings };
  };
  const fields = [
    labelFields(),
    choice("group", "Group", groups, { required: true }),
    choice("product", "Product", ["red_cells", "whole_blood", "plasma", "platelets"], { required: true }),
    moment("expires", "Expires"),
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
    number("volume_ml", "Volume, ml", 2000),
    tick("emergency", "Emergency release"),
    text("reaction", "Reaction, if any"),
  ];
  return chartForm(chart, { title: "Transfuse", kind: "transfusion", fields, prepare });
}

/**
 * @param {Unit} unit
 * @param {Form} form
 */
function unitForm({ key, group, product }, form) {
  const heading = h(
    "p",
    { class: "card" },
    h("strong", {}, dotted(group, capital(product ?? "blood"))),
    h("small", {}, key),
  );
  return formScreen(bloodUnit(key), { heading, ...form });
}

/** @param {Unit} unit */
export const handoverForm = (unit) =>
  unitForm(unit, { title: "Hand over", kind: "blood_handover", fields: [text("to", "To whom, or where", required)] });

/** @param {Unit} unit */
export const returnForm = (unit) =>
  unitForm(unit, { title: "Back to stock", kind: "blood_return", fields: [text("holder", "Kept in")] });

/** @param {Unit} unit */
export const discardForm = (unit) =>
  unitForm(unit, { title: "Discard", kind: "blood_discard", fields: [text("reason", "Why", required)] });

/**
 * Opens any unit by its label. It writes nothing.
 * @returns {Screen}
 */
export function lookUpForm() {
  const problem = h("div", { role: "alert" });
  /** @type {(event: Event) => Promise<void>} */
  const onsubmit = (event) => {
    event.preventDefault();
    return checkLabel(read(form)).then(
      ({ key }) => leave(unitScreen(key)),
      (error) => fill(problem, h("p", { class: "problem" }, reason(error))),
    );
  };
  const form = h("form", { onsubmit }, labelFields(), problem, h("button", { class: "primary wide" }, "Open"));
  return { title: "Find a unit", draw: () => form };
}
