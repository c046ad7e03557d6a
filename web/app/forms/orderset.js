// Gives or orders the drugs of one of the site's sets, each as a record of its own.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { dotted } from "../words.js";
import { requireUnits } from "./drugs.js";
import { choice, text, tick } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Body, Chart, SetLine } from "../types.js" */

/**
 * @param {SetLine} line
 * @param {number} i
 */
function lineFields({ drug, dose, route, shape, every_h }, i) {
  const timing = shape ? t(every_h ? "sets.every" : "sets.once", { hours: every_h }) : t("sets.now");
  return h(
    "div",
    { class: "card set-line" },
    tick(`take ${i}`, dotted(drug, term("route", route), timing), true),
    text(`dose ${i}`, "", {
      value: dose,
      "aria-label": dotted(drug, t("drugs.amount")),
      placeholder: t("drugs.amount"),
    }),
  );
}

/** @param {Chart} chart */
export async function orderSetForm(chart) {
  const table = await call("orderSets");
  const names = [...new Set(table.map(({ set }) => set))];
  const lines = h("div");
  const which = choice("which", t("sets.which"), names, { required: true, say: (name) => name });
  which.addEventListener("input", ({ target }) => {
    const chosen = /** @type {HTMLInputElement} */ (target).value;
    fill(
      lines,
      table.map((line, i) => line.set === chosen && lineFields(line, i)),
    );
  });
  /** @param {Body} filled */
  const prepare = (filled) => {
    const { at, by, stay } = filled;
    const [first, ...more] = table.flatMap(({ drug, route, shape, every_h }, i) => {
      const dose = filled[`dose ${i}`];
      if (!filled[`take ${i}`]) return [];
      if (!dose) throw new Error(t("form.field_error", { field: drug, reason: t("drugs.say_amount") }));
      requireUnits({ dose });
      const body = { drug, dose, route, ...(shape ? { shape, every_h } : { given: true }), at, by, stay };
      return { kind: shape ? "drug_order" : "drug_dose", body, about: drug };
    });
    if (!first) throw new Error(t("form.empty"));
    return { ...first, more };
  };
  return chartForm(chart, { title: t("sets.title"), kind: "drug_order", fields: [which, lines], prepare });
}
