// The blood that is in stock or on its way to a patient, and one unit's chart.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { discardForm, handoverForm, lookUpForm, receiveForm, returnForm } from "../forms/blood.js";
import { open } from "../navigation.js";
import { button, empty } from "../parts.js";
import { capital, count, dotted, fates, when } from "../words.js";
import { caveats, history, linesAtATime } from "./history.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Unit } from "../types.js" */

/** @param {Unit} unit */
function expiry({ expires, unread_expires }) {
  if (unread_expires) return `MAY HAVE EXPIRED: “${unread_expires}” was not understood`;
  if (!expires) return "expiry not known";
  return expires < Date.now() ? "EXPIRED" : `expires ${when(expires)}`;
}

/** @param {Unit} unit */
function whereabouts(unit) {
  const { fate, holder, out_since } = unit;
  return dotted(fates[fate], holder, fate === "out" && out_since && `since ${when(out_since)}`, expiry(unit));
}

/** @param {Unit} unit */
function label(unit) {
  return [
    h("span", { class: "group" }, unit.group || "?"),
    h(
      "span",
      {},
      h("strong", {}, capital(unit.product ?? "blood")),
      h("small", {}, unit.key),
      h("small", { class: unit.fate === "out" && "caution" }, whereabouts(unit)),
    ),
  ];
}

/** @returns {Screen} */
export function bloodScreen() {
  const draw = async () => {
    const units = await call("units");
    return [
      h(
        "div",
        { class: "grid" },
        button("Receive", () => open(receiveForm()), "primary"),
        button("Find a unit", () => open(lookUpForm())),
      ),
      h("h2", {}, count(units.length, "unit")),
      ...units.map((unit) => button(label(unit), () => open(unitScreen(unit.key)), "row")),
      empty("To transfuse, open the patient's chart."),
    ];
  };
  return { title: "Blood", live: true, draw };
}

/**
 * @param {string} key
 * @returns {Screen}
 */
export function unitScreen(key) {
  const query = { key, lines: linesAtATime };
  const draw = async () => {
    const unit = await call("unit", query);
    return [
      h("div", { class: "row" }, label(unit)),
      ...caveats(unit),
      h(
        "div",
        { class: "grid three" },
        button("Hand over", () => open(handoverForm(unit))),
        button("Return", () => open(returnForm(unit))),
        button("Discard", () => open(discardForm(unit))),
      ),
      ...history(unit, query),
    ];
  };
  return { title: "Blood unit", live: true, draw };
}
