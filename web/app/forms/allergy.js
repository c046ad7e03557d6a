// The form for what a patient is allergic to, or for saying that nothing is known.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { capital } from "../words.js";
import { choice, required, text } from "./fields.js";
import { chartForm } from "./form.js";
import { picker } from "./picker.js";
/** @import { Child } from "../../common/dom.js" */
/** @import { Body, Chart } from "../types.js" */

const common = [
  "latex",
  "plasters",
  "eggs",
  "milk",
  "peanuts",
  "nuts",
  "fish",
  "shellfish",
  "wheat",
  "soy",
  "insect stings",
  "pollen",
];

/** What is stored for the two answers that name no allergen. @type {Record<string, string>} */
const replies = { none: "NKDA", not_asked: "not_asked" };

/**
 * These are stored in English, and shown in each reader's language.
 * @param {string[]} values
 * @param {boolean} required
 */
const listed = (values, required) =>
  choice("substance", t("care.substance"), values, { required, say: (value) => capital(term("class", value)) });

/** @param {Body} filled */
function prepare({ which, typed, ...body }) {
  if (String(which) in replies) return { body: { ...body, substance: replies[String(which)] } };
  if (which !== "no_drug") return { body };
  const substance = [body.substance, typed].filter(Boolean).join(", ");
  if (!substance) throw new Error(t("care.allergy.say_which"));
  return { body: { ...body, substance, category: which } };
}

/** @param {Chart} chart */
export function allergyForm(chart) {
  const classes = h("div");
  const known = call("drugClasses");
  void known.then((all) => fill(classes, listed(all, true)));
  /** Whoever types "penic" may mean the whole class. @param {string} typed */
  const offer = async (typed) => {
    const begins = (/** @type {string} */ name) => typed && name.toLowerCase().startsWith(typed.toLowerCase());
    return [...new Set([...(await known).filter(begins), ...(await call("drugNames", typed))])];
  };
  const effects = [
    text("reaction", t("care.reaction")),
    choice("severity", t("care.severity"), ["mild", "moderate", "severe"]),
  ];
  /** @type {Record<string, Child>} */
  const fieldsOf = {
    none: [],
    not_asked: [],
    drug: [picker("substance", t("care.substance"), offer, required).node, effects],
    class: [classes, effects],
    no_drug: [listed(common, false), text("typed", t("care.allergy.else")), effects],
  };
  const details = h("div", { class: "allergen" }, fieldsOf.drug);
  const which = choice("which", t("care.allergies"), Object.keys(fieldsOf), {
    chosen: "drug",
    say: (answer) => t(`care.allergy.${answer}`),
  });
  which.addEventListener("input", ({ target }) =>
    fill(details, fieldsOf[/** @type {HTMLInputElement} */ (target).value]),
  );
  return chartForm(chart, { title: t("chart.allergy"), kind: "allergy", fields: [which, details], prepare });
}
