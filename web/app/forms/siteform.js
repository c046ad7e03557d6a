// Turns one of the site's forms into a descriptor, which plain.js draws, and what was filled in into its record.
import { t, term } from "../../common/messages.js";
import { extensionOf, flattened, isQuestion, labelOf, numberIn } from "../../common/questionnaire.js";
import { capital } from "../words.js";
import { question } from "./findings.js";
import { plainForm } from "./plain.js";
/** @import { Item, Questionnaire, Value } from "../../common/questionnaire.js" */
/** @import { Answered, AnsweredItem, Body, Chart, Field } from "../types.js" */

/** @typedef {{ heading?: { words: string }, hint?: { words: string }, fields?: string[] }} Row */

/**
 * A form's own text, in the reader's language if a catalogue has it.
 * @param {string} text
 */
export const formWords = (text) => term("form", text);

const numberTypes = ["decimal", "integer", "quantity"];

/** @param {Item} item */
const unitOf = (item) => labelOf(extensionOf(item, "unit"));

/**
 * A yes or no is a choice, since a box that is not ticked could not say which of "no" and "not asked" it means.
 * @param {Item} item
 * @returns {Value[] | undefined}
 */
const optionsOf = (item) =>
  item.type === "boolean" ? [{ valueBoolean: true }, { valueBoolean: false }] : item.answerOption;

/** @param {Value} option */
const optionWords = (option) =>
  "valueBoolean" in option ? capital(term("answer", String(option.valueBoolean))) : formWords(labelOf(option));

/** @param {Item} item */
const questionWords = (item) => formWords(item.text) + (unitOf(item) && ` (${formWords(unitOf(item))})`);

/**
 * @param {Item} item
 * @param {string} name
 * @returns {Field}
 */
function fieldOf(item, name) {
  const options = optionsOf(item);
  const type = options ? "choice" : numberTypes.includes(item.type) ? "decimal" : item.type;
  return {
    name,
    type: /** @type {Field["type"]} */ (type),
    label: { words: questionWords(item) },
    required: item.required,
    optional: true,
    several: item.repeats,
    longest: item.maxLength,
    rows: 2,
    options: options?.map((_, i) => String(i)),
    option_words: Object.fromEntries((options ?? []).map((option, i) => [i, optionWords(option)])),
  };
}

/**
 * Numbers go two to a row. What follows a group is headed again by the group that it is in.
 * @param {Item[]} items
 * @param {string} heading Theirs.
 * @param {Map<Item, string>} names
 * @returns {Row[]}
 */
function rowsOf(items, heading, names) {
  /** @type {Row[]} */
  const rows = [];
  for (const [i, item] of items.entries()) {
    const before = items[i - 1];
    if (item.type === "group") {
      const own = formWords(item.text) || heading;
      rows.push({ heading: { words: own } }, ...rowsOf(item.item ?? [], own, names));
      continue;
    }
    if (before?.type === "group") rows.push({ heading: { words: heading } });
    const [name, last] = [names.get(item), rows.at(-1)?.fields];
    const besideLast = [item, before].every((one) => numberTypes.includes(one?.type ?? "")) && last?.length === 1;
    if (name === undefined) rows.push({ hint: { words: formWords(item.text) } });
    else if (besideLast) last.push(name);
    else rows.push({ fields: [name] });
  }
  return rows;
}

/**
 * @param {Item} item
 * @param {string} name Its field's.
 * @param {Body} filled
 * @returns {Value[]}
 */
function answersTo(item, name, filled) {
  const [options, value] = [optionsOf(item), filled[name]];
  if (options) return options.filter((_, i) => value === String(i) || `${name} ${i}` in filled);
  if (value === undefined) return [];
  const { system, code } = extensionOf(item, "unit").valueCoding ?? {};
  switch (item.type) {
    case "integer":
      if (Number.isInteger(value)) return [{ valueInteger: Number(value) }];
      throw new Error(t("forms.whole_number", { field: questionWords(item) }));
    case "decimal":
      return [{ valueDecimal: Number(value) }];
    case "quantity":
      return [{ valueQuantity: { value: Number(value), unit: unitOf(item), system, code } }];
    case "dateTime":
      return [{ valueDateTime: new Date(Number(value)).toISOString() }];
    case "date":
      return [{ valueDate: String(value) }];
    case "time":
      return [{ valueTime: `${value}:00` }];
  }
  return [{ valueString: String(value) }];
}

/**
 * The items that were answered, each with its question as this version of the form asks it.
 * @param {Item[]} items
 * @param {Map<Item, string>} names
 * @param {Body} filled
 * @returns {AnsweredItem[]}
 */
const answeredItems = (items, names, filled) =>
  items.flatMap((item) => {
    const [{ linkId, text, type }, name] = [item, names.get(item)];
    const inner = answeredItems(item.item ?? [], names, filled);
    const answer = name === undefined ? [] : answersTo(item, name, filled);
    if (inner.length > 0) return /** @type {AnsweredItem} */ ({ linkId, text, item: inner });
    return answer.length > 0 ? { linkId, text, type, unit: unitOf(item) || undefined, answer } : [];
  });

/**
 * A number outside its range is asked about, and never refused: the patient may be the exception.
 * @param {Item} item
 * @param {Body[string]} number
 */
function doubtsOf(item, number) {
  const [least, most] = [numberIn(extensionOf(item, "least")), numberIn(extensionOf(item, "most"))];
  if (typeof number !== "number") return [];
  const field = questionWords(item);
  if (number < (least ?? -Infinity)) return question("forms.below", t("forms.below", { field, number, limit: least }));
  if (number > (most ?? Infinity)) return question("forms.above", t("forms.above", { field, number, limit: most }));
  return [];
}

/**
 * What a grid's settings start with. Another version may mean something else by the same question.
 * @param {Questionnaire} form
 * @param {Map<Item, string>} names
 * @param {Answered} [last]
 * @returns {Record<string, string>}
 */
function carried(form, names, last) {
  const earlier = last?.body.version === form.version ? flattened(last?.body.item) : [];
  const values = [...names].flatMap(([item, name]) => {
    const answers = earlier.find(({ linkId }) => linkId === item.linkId)?.answer ?? [];
    const [first] = answers;
    if (!extensionOf(item, "carries").valueBoolean || !first) return [];
    const chosen = optionsOf(item)?.flatMap((option, i) =>
      answers.some((answer) => optionWords(answer) === optionWords(option)) ? i : [],
    );
    const value =
      chosen?.join(" ") ?? numberIn(first) ?? first.valueString ?? first.valueDate ?? first.valueTime?.slice(0, 5);
    return value === undefined ? [] : [[name, String(value)]];
  });
  return Object.fromEntries(values);
}

/**
 * @param {Chart} chart
 * @param {Questionnaire} form
 * @param {Answered} [last] The patient's latest answer to it.
 */
export function siteForm(chart, form, last) {
  const { id, url, version, title } = form;
  const questions = flattened(form.item).filter(isQuestion);
  const names = new Map(questions.map((item, i) => [item, `q${i}`])); // a linkId could be "at" or "by"
  const chosen = carried(form, names, last);
  const rows = rowsOf(form.item, formWords(title), names);
  if (Object.keys(chosen).length > 0) rows.unshift({ hint: { words: t("forms.carried") } });
  if (form.description) rows.push({ hint: { words: formWords(form.description) } });
  const descriptor = {
    kind: extensionOf(form, "grid").valueBoolean ? "site_form_column" : "site_form",
    fields: [...names].map(([item, name]) => fieldOf(item, name)),
    form: { title: { words: formWords(title) }, buttons: {}, rows },
  };
  /** @param {Body} filled */
  const prepare = (filled) => {
    const { at, by, stay } = filled;
    const on_paper = extensionOf(form, "onPaper").valueBoolean;
    return {
      body: { form: id, url, version, title, on_paper, item: answeredItems(form.item, names, filled), at, by, stay },
      questions: [...names].flatMap(([item, name]) => doubtsOf(item, filled[name])),
    };
  };
  return plainForm(chart, descriptor, { chosen, prepare });
}
