// Forms for a blood unit's way from the cold store to a patient.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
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
    if (last_day && filled.expires) throw new Error(t("blood.expiry_twice"));
    const expires = filled.expires ?? last_day; // a date lasts to the end of that day
    const receipt = { receiving: true, product: String(filled.product), expires };
    const { key, body, warnings } = await checkLabel({ ...filled, expires }, receipt);
    return { entity: bloodUnit(key), body, warnings };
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
  /** @param {Body} filled */
  const prepare = async (filled) => {
    const { key, body, warnings } = await checkLabel(filled, { patient: chart.key });
    return { body, also: [bloodUnit(key)], warnings };
  };
  const fields = [
    labelFields(),
    number("volume_ml", t("blood.volume")),
    tick("emergency", t("blood.emergency")),
    text("reaction", t("blood.reaction")),
  ];
  return chartForm(chart, { title: t("chart.transfuse"), kind: "transfusion", fields, prepare });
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
  const fields = [text("to", t("blood.to"), required)];
  return unitForm(unit, {
    title: t("blood.hand_over"),
    kind: "blood_handover",
    fields,
    prepare: checkMovement(unit, "out"),
  });
}

/** @param {Unit} unit */
export function returnForm(unit) {
  const fields = [text("holder", t("blood.kept_in"))];
  return unitForm(unit, {
    title: t("blood.return_title"),
    kind: "blood_return",
    fields,
    prepare: checkMovement(unit, "back"),
  });
}

/** @param {Unit} unit */
export function discardForm(unit) {
  const fields = [text("reason", t("form.why"), required)];
  return unitForm(unit, {
    title: t("blood.discard"),
    kind: "blood_discard",
    fields,
    prepare: checkMovement(unit, "away"),
  });
}
