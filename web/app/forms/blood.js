// Forms for a blood unit's way from the cold store to a patient.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { capital, dotted } from "../words.js";
import { choice, groups, moment, number, required, text, tick } from "./fields.js";
import { chartForm, formScreen } from "./form.js";
/** @import { Form } from "./form.js" */
/** @import { Body, Chart, Unit } from "../types.js" */

/** @param {string} key */
const bloodUnit = (key) => ({ type: "blood_unit", key });

const labelFields = () => [
  text("number", t("blood.number"), { ...required, autocapitalize: "characters" }),
  text("code", t("blood.code"), { autocapitalize: "characters" }),
  h("small", {}, t("blood.local_hint")),
];

/**
 * Sets the label apart from the rest of a form.
 * @param {Body} filled
 */
const withLabel = ({ number, code = "", ...body }) => ({ body, label: { number: String(number), code: String(code) } });

export function receiveForm() {
  /** @param {Body} filled */
  const prepare = ({ last_day, ...filled }) => {
    if (last_day && filled.expires) throw new Error(t("blood.expiry_twice"));
    const expires = filled.expires ?? last_day; // a date lasts to the end of that day
    return withLabel({ ...filled, expires });
  };
  const fields = [
    labelFields(),
    choice("group", t("blood.group"), groups, { required: true }),
    choice("product", t("blood.product"), ["red_cells", "whole_blood", "plasma", "platelets"], { required: true }),
    text("last_day", t("blood.expiry_date"), { type: "date", min: "2002-01-01" }),
    moment("expires", t("blood.expiry_time")),
    text("holder", t("blood.kept_in")),
  ];
  return formScreen(bloodUnit(""), { title: t("blood.receive_title"), kind: "blood_receive", fields, prepare });
}

/** @param {Chart} chart */
export function transfusionForm(chart) {
  const fields = [
    labelFields(),
    number("volume_ml", t("blood.volume")),
    tick("emergency", t("blood.emergency")),
    text("reaction", t("blood.reaction")),
  ];
  return chartForm(chart, { title: t("chart.transfuse"), kind: "transfusion", fields, prepare: withLabel });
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
    h("strong", {}, dotted(group, capital(term("product", product ?? "blood")))),
    h("small", {}, key),
  );
  return formScreen(bloodUnit(key), { heading, ...form });
}

/** @param {Unit} unit */
export function handoverForm(unit) {
  const fields = [text("to", t("blood.to"), required)];
  return unitForm(unit, { title: t("blood.hand_over"), kind: "blood_handover", fields });
}

/** @param {Unit} unit */
export function returnForm(unit) {
  const fields = [text("holder", t("blood.kept_in"))];
  return unitForm(unit, { title: t("blood.return_title"), kind: "blood_return", fields });
}

/** @param {Unit} unit */
export function discardForm(unit) {
  const fields = [text("reason", t("form.why"), required)];
  return unitForm(unit, { title: t("blood.discard"), kind: "blood_discard", fields });
}
