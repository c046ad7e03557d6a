// Forms for fluids in and out, and for laboratory results.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { capital } from "../words.js";
import { number, pair, text } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Body, Chart } from "../types.js" */

/** @param {Body} body */
function requireSomething(body) {
  if (Object.keys(body).every((name) => ["at", "by", "stay"].includes(name))) throw new Error(t("form.empty"));
  return { body };
}

/** @param {Chart} chart */
export function fluidsForm(chart) {
  const volume = (/** @type {string} */ name, field = `${name}_ml`) => number(field, capital(term("fluid", name)));
  const fields = [
    h("p", {}, t("flowsheet.fluids_hint")),
    h("h2", {}, t("flowsheet.in_ml")),
    pair(volume("oral"), volume("iv")),
    h("h2", {}, t("flowsheet.out_ml")),
    pair(volume("urine"), volume("drain")),
    pair(volume("gastric"), volume("other", "other_out_ml")),
  ];
  return chartForm(chart, { title: t("flowsheet.fluids"), kind: "fluid_balance", fields, prepare: requireSomething });
}

/** Laboratories give these in units that differ tenfold or more, so a bare number could be misread. */
const needUnits = ["hb", "glucose", "lactate", "creatinine"];

/** @param {Body} body */
function prepareLabs(body) {
  const bare = needUnits.find((test) => body[test] && !/\p{L}/u.test(String(body[test])));
  if (bare) throw new Error(t("flowsheet.needs_unit", { test: term("test", bare) }));
  if (Boolean(body.test) !== Boolean(body.result)) throw new Error(t("flowsheet.needs_both"));
  return requireSomething(body);
}

/** @param {Chart} chart */
export function labsForm(chart) {
  const tests = [...needUnits, "wbc", "platelets", "sodium", "potassium", "malaria"];
  const fields = [
    h("p", {}, t("flowsheet.labs_hint")),
    pair(...tests.map((test) => text(test, term("test", test), { autocapitalize: "none" }))),
    pair(text("test", t("flowsheet.other_test")), text("result", t("flowsheet.other_result"))),
  ];
  return chartForm(chart, { title: t("flowsheet.labs"), kind: "lab_panel", fields, prepare: prepareLabs });
}
