// The blood that is in stock or on its way to a patient, and one unit's chart.
import { fill, h } from "../../common/dom.js";
import { joined, t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { discardForm, handoverForm, receiveForm, returnForm } from "../forms/blood.js";
import { required, text } from "../forms/fields.js";
import { listStanding } from "../lacks.js";
import { open } from "../navigation.js";
import { button, careButton, empty, section } from "../parts.js";
import { reading } from "../reading.js";
import { siteNow } from "../time.js";
import { capital, dotted, reason, when } from "../words.js";
import { chartScreen } from "./chart.js";
import { caveats, history, linesAtATime } from "./history.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Match, Unit } from "../types.js" */

/** @param {Unit} unit */
function expiry({ expires, unread_expires }) {
  if (unread_expires) return t("blood.unread_expiry", { text: unread_expires });
  if (!expires) return t("blood.no_expiry");
  return expires < siteNow() ? t("blood.expired") : t("blood.expires", { time: when(expires) });
}

/** @param {Match} patient */
const recipient = ({ key, name }) => (name ? t("patient.named", { name, wristband: key }) : key);

/** @param {Unit} unit */
const inUse = ({ fate }) => fate === "in_stock" || fate === "out";

/** @param {Unit} unit */
function whereabouts(unit) {
  const { fate, holder, out_since } = unit;
  if (fate === "transfused")
    return t("blood.given_to", {
      who: joined(` ${t("list.and")} `, unit.recipients.map(recipient)) || t("patient.someone"),
    });
  if (fate === "discarded") return t(`blood.fate.${fate}`);
  return dotted(
    t(`blood.fate.${fate}`),
    holder,
    fate === "out" && out_since && t("blood.since", { time: when(out_since) }),
    expiry(unit),
  );
}

/** @param {Unit} unit */
function label(unit) {
  return [
    h("span", { class: "group" }, unit.group || "?"),
    h(
      "span",
      {},
      h("strong", {}, capital(term("product", unit.product ?? "blood"))),
      h("small", {}, unit.same_as ?? unit.key),
      h("small", { class: unit.fate === "out" && "caution" }, whereabouts(unit)),
      inUse(unit) && unit.cautions.map((caution) => h("small", { class: "danger" }, caution)),
    ),
  ];
}

/** @param {Unit} unit */
export const unitRow = (unit) => button(label(unit), () => open(unitScreen(unit.key)), "row");

/**
 * Lists every unit of a donation, whatever has become of it, and who was given it.
 * @returns {Screen}
 */
function lookUpScreen() {
  const results = h("div", { role: "status" });
  const field = text("number", t("blood.any_number"), {
    ...required,
    autocapitalize: "characters",
  });
  const input = /** @type {HTMLInputElement} */ (field.querySelector("input"));
  async function search() {
    const warnings = await call("lookUpUnit", input.value); // which asks the server, if need be
    const { units } = await call("find", input.value);
    fill(
      results,
      warnings.map((warning) => h("p", { class: "lacks caution" }, warning)),
      units.map(unitRow),
      units.length === 0 && empty(t("blood.not_found")),
    );
  }
  const lookUp = () => search().catch((error) => fill(results, h("p", { class: "problem" }, reason(error))));
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return lookUp();
  };
  const form = h("form", { onsubmit }, field, h("button", { class: "primary wide" }, t("tabs.find")));
  const draw = async () => {
    if (input.value) await lookUp(); // what was found before may have been used since
    return [form, results];
  };
  return { title: t("blood.find"), draw };
}

/** @returns {Screen} */
export function bloodScreen() {
  const draw = async () => {
    const { notice } = await listStanding();
    const units = await call("units");
    return [
      h(
        "div",
        { class: "grid" },
        careButton(t("blood.receive"), () => open(receiveForm()), "primary"),
        button(t("blood.find"), () => open(lookUpScreen())),
      ),
      h("h2", {}, t("blood.units", { n: units.length })),
      notice,
      ...units.map(unitRow),
      empty(t("blood.how_to_transfuse")),
    ];
  };
  return { title: t("tabs.blood"), live: true, draw };
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function unitScreen(key) {
  const query = { key, lines: linesAtATime, tentative: true };
  const { note, seen } = reading();
  const draw = async () => {
    const unit = await call("unit", query);
    note(unit);
    return [
      h("div", { class: "row" }, label(unit)),
      ...caveats(unit),
      h(
        "div",
        { class: "grid three" },
        careButton(t("blood.hand_over"), () => open(handoverForm(unit))),
        careButton(t("blood.return"), () => open(returnForm(unit))),
        careButton(t("blood.discard"), () => open(discardForm(unit))),
      ),
      section(
        t("blood.recipients"),
        unit.recipients.map((patient) => button(recipient(patient), () => open(chartScreen(patient.key)), "row")),
      ),
      ...history(unit, query),
    ];
  };
  return { title: t("blood.unit"), live: true, draw, seen };
}
