// Draws the form of any kind whose descriptor has one.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { descriptorOf, labelled } from "../kinds.js";
import { capital } from "../words.js";
import { choice, moment, number, pair, prose, required, several, text, tick } from "./fields.js";
import { chartForm } from "./form.js";
import { rulesOf } from "./rules.js";
import { reportTicks } from "./ticks.js";
/** @import { Rules } from "./rules.js" */
/** @import { Body, Chart, Descriptor, Field, Item, Line } from "../types.js" */

/**
 * @param {Field} field
 * @param {string} [value] What it starts with.
 */
function box(field, value) {
  const { name, type, terms, option_labels, option_words, options = [] } = field;
  const label = labelled(field.label);
  const typed = { ...(field.required && required), value };
  const limit = field.longest ? { maxlength: field.longest } : {};
  /** @param {string} option */
  const say = (option) =>
    option_words?.[option] ??
    (option_labels ? t(option_labels + option) : capital(terms ? term(terms, option) : option));
  const boxes = {
    string: () => text(name, label, { ...typed, ...limit }),
    quantity: () => {
      const box = text(name, label, { ...typed, autocapitalize: "none" });
      box.dataset.units = field.units ?? "";
      return box;
    },
    text: () => prose(name, label, { required: field.required, rows: field.rows ?? 4, ...limit }, value),
    decimal: () => number(name, label, typed),
    dateTime: () => moment(name, label, { required: field.required }),
    date: () => text(name, label, { type: "date", required: field.required, value, max: "9999-12-31" }),
    time: () => text(name, label, { type: "time", required: field.required, value }),
    boolean: () => tick(name, label),
    choice: () => {
      const buttons = field.several
        ? several(name, label, options, say, value?.split(" "))
        : choice(name, label, options, {
            required: field.required,
            optional: !field.required && (field.optional || !value),
            chosen: value,
            say,
          });
      const wordy = option_words && options.some((option) => say(option).length > 9);
      buttons.classList.toggle("many", options.length > 6 || Boolean(wordy));
      return buttons;
    },
  };
  return boxes[type]();
}

/**
 * Throws if what was filled in says nothing, or could be misread.
 * @param {Field[]} fields
 * @param {Body} body
 */
function check(fields, body) {
  for (const { name, named_by } of fields) {
    if (named_by && name in body !== named_by in body) throw new Error(t("flowsheet.needs_both"));
  }
  /** @param {Field} field */
  const given = ({ name, options = [] }) => name in body || options.some((option) => `${name} ${option}` in body);
  const lacking = fields.find((field) => field.several && field.required && !given(field));
  if (lacking) throw new Error(t("form.choose_one", { field: labelled(lacking.label) }));
  if (!fields.some(given)) throw new Error(t("form.empty"));
}

/**
 * @param {Chart} chart
 * @param {Descriptor} descriptor
 * @param {Rules} [rules] If not its kind's.
 */
export function plainForm(chart, { kind, fields = [], form, report }, rules = rulesOf(kind, chart)) {
  const { chosen = {}, after = {}, prepare = (body) => ({ body }), next } = rules;
  const rows = (form?.rows ?? []).flatMap(({ heading, hint, fields: names = [] }) => {
    const own = names.flatMap((name) => fields.filter((field) => field.name === name));
    const boxes = own.map((field) => box(field, chosen[field.name]));
    return [
      heading && h("h2", {}, labelled(heading)),
      hint && h("p", {}, labelled(hint)),
      boxes.length > 1 ? pair(...boxes) : boxes[0],
      ...names.map((name) => after[name]),
    ];
  });
  return chartForm(chart, {
    title: labelled(form?.title),
    kind,
    fields: [rows, report && reportTicks(kind)],
    prepare: async (body) => {
      check(fields, body);
      return { next, ...(await prepare(body)) };
    },
  });
}

/**
 * Adds to a record, which stays as it was.
 * @param {Chart} chart
 * @param {Line} earlier Its kind's form must have an addendum.
 */
export function addendumForm(chart, earlier) {
  const { kind, form, report } = descriptorOf(earlier.kind);
  return chartForm(chart, {
    title: t("care.addendum"),
    kind,
    fields: [
      h("p", { class: "card" }, earlier.text),
      prose(form?.addendum ?? "", t("care.to_add"), { required: true }),
      report && reportTicks(kind),
    ],
    prepare: (body) => ({ body: { ...body, addendum_to: earlier.id } }),
  });
}

/**
 * Ends an item of a list, as when a drain is taken out.
 * @param {Chart} chart
 * @param {Item} item
 */
export const closingForm = (chart, item) =>
  chartForm(chart, {
    title: labelled(descriptorOf(item.kind).list?.close),
    kind: item.kind,
    closes: true,
    fields: [h("p", { class: "card" }, item.text), text("note", t("chart.note"))],
    prepare: (body) => ({ body: { ...item.body, ...body, closes: item.name } }),
  });
