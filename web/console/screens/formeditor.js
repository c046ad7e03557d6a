// Makes a Questionnaire from boxes. Whatever a loaded one has that there is no box for, such as an option's code, stays as it was.
import { h } from "../../common/dom.js";
import { extensionOf, extensions, labelOf, numberIn } from "../../common/questionnaire.js";
import { field, form } from "../ui.js";
/** @import { Extension, Item, Questionnaire, Value } from "../../common/questionnaire.js" */

/** The kinds of item, by their FHIR types. "several" is a choice that repeats. */
const kinds = {
  string: "A line of text",
  text: "Several lines of text",
  decimal: "A number",
  integer: "A whole number",
  quantity: "A quantity",
  boolean: "Yes or no",
  choice: "One of a list",
  several: "Any of a list",
  date: "A date",
  time: "A time of day",
  dateTime: "A date and time",
  display: "No answer: it is advice",
  group: "A heading, with questions under it",
};

/** Reads the item that each editor has. @type {WeakMap<Element, () => Item>} */
const readers = new WeakMap();

/** @param {boolean} [checked] */
const checkbox = (checked) => h("input", { type: "checkbox", checked });

/**
 * @param {string} label
 * @param {HTMLInputElement} box
 */
const tick = (label, box) => h("label", { class: "tick" }, box, label);

/**
 * @param {Partial<Record<keyof typeof extensions, Value | false>>} values
 * @returns {Extension[]}
 */
const extensionList = (values) =>
  Object.entries(values).flatMap(([name, value]) =>
    value ? { url: extensions[/** @type {keyof typeof extensions} */ (name)], ...value } : [],
  );

/**
 * The boxes that only a number has.
 * @param {Item} item
 */
function numberBoxes(item) {
  const earlier = extensionOf(item, "unit");
  const unit = h("input", { value: labelOf(earlier) });
  /** @param {"least" | "most"} name */
  const limit = (name) => h("input", { type: "number", step: "any", value: numberIn(extensionOf(item, name)) });
  const [least, most] = [limit("least"), limit("most")];
  /** @type {(box: HTMLInputElement, name: "least" | "most") => Value | false} */
  const limitIn = (box, name) =>
    box.value !== "" &&
    (box.value === box.defaultValue ? extensionOf(item, name) : { valueDecimal: box.valueAsNumber });
  const read = () => {
    const display = unit.value.trim();
    const kept = display === labelOf(earlier) ? earlier : { valueCoding: { display } };
    return { unit: display !== "" && kept, least: limitIn(least, "least"), most: limitIn(most, "most") };
  };
  const boxes = [field("Unit", unit), field("Ask again if below", least), field("Ask again if above", most)];
  return { node: h("div", { class: "beside" }, boxes), read };
}

/**
 * @param {Item} item
 * @param {() => boolean} isGrid
 */
function itemEditor(item, isGrid) {
  const text = h("input", { value: item.text, dir: "auto" });
  const kind = h(
    "select",
    {},
    Object.entries(kinds).map(([value, label]) => h("option", { value }, label)),
  );
  kind.value = item.repeats ? "several" : item.type;
  const number = numberBoxes(item);
  const options = h("textarea", { rows: 3, dir: "auto" });
  options.value = (item.answerOption ?? []).map(labelOf).join("\n");
  const [required, carries] = [checkbox(item.required), checkbox(extensionOf(item, "carries").valueBoolean)];
  const inner = itemList(item.item ?? [], isGrid, "Add a question under this heading");
  const parts = {
    number: number.node,
    options: field("The list, one to a line", options),
    question: h(
      "div",
      {},
      tick("It must be answered", required),
      h("span", { class: "of-grid" }, tick("It starts with its last answer", carries)),
    ),
    group: inner.node,
  };
  const has = () => ({
    number: ["decimal", "integer", "quantity"].includes(kind.value),
    options: ["choice", "several"].includes(kind.value),
    question: !["group", "display"].includes(kind.value),
    group: kind.value === "group",
  });
  const showParts = () => {
    for (const name of /** @type {const} */ (["number", "options", "question", "group"]))
      parts[name].hidden = !has()[name];
  };
  kind.addEventListener("input", showParts);
  showParts();

  const moveUp = h("button", { type: "button", onclick: () => node.previousElementSibling?.before(node) }, "Move up");
  const remove = h("button", { type: "button", onclick: () => node.remove() }, "Remove");
  const head = h("div", { class: "beside" }, field("Question", text), field("Its answer", kind));
  /** @type {HTMLElement} */
  const node = h("li", {}, head, Object.values(parts), h("p", {}, moveUp, " ", remove));
  readers.set(node, () => {
    const labels = options.value
      .split("\n")
      .map((line) => line.trim())
      .filter(Boolean);
    /** @param {string} label */
    const option = (label) => item.answerOption?.find((old) => labelOf(old) === label) ?? { valueString: label };
    const carried = has().question && isGrid() && carries.checked && { valueBoolean: true };
    if (!text.value.trim() && !has().group) throw new Error("A question has no words. Fill it in, or remove it.");
    if (has().options && labels.length === 0) throw new Error(`"${text.value}" needs its list.`);
    return {
      linkId: item.linkId,
      text: text.value,
      type: kind.value === "several" ? "choice" : kind.value,
      repeats: kind.value === "several",
      required: has().question && required.checked,
      maxLength: kind.value === item.type ? item.maxLength : undefined,
      answerOption: has().options ? labels.map(option) : undefined,
      extension: extensionList({ ...(has().number && number.read()), carries: carried }),
      item: has().group ? inner.read() : undefined,
    };
  });
  return node;
}

/**
 * @param {Item[]} items
 * @param {() => boolean} isGrid
 * @param {string} label Of the button that adds one.
 * @returns {{ node: HTMLElement, read: () => Item[] }}
 */
function itemList(items, isGrid, label) {
  const list = h(
    "ol",
    {},
    items.map((item) => itemEditor(item, isGrid)),
  );
  const onclick = () => {
    list.append(itemEditor(blankItem(), isGrid));
    list.lastElementChild?.querySelector("input")?.focus();
  };
  return {
    node: h("div", {}, list, h("p", {}, h("button", { type: "button", onclick }, label))),
    read: () => [...list.children].flatMap((node) => readers.get(node)?.() ?? []),
  };
}

/** Its linkId is random, so that it is never that of a question which an earlier version had. */
const blankItem = () => ({ linkId: crypto.randomUUID().slice(0, 8), text: "", type: "string" });

/**
 * @param {Questionnaire | undefined} earlier
 * @param {(edited: Questionnaire) => Promise<unknown>} save
 */
export function formEditor(earlier, save) {
  const title = h("input", { value: earlier?.title, required: true, dir: "auto" });
  const description = h("input", { value: earlier?.description, dir: "auto" });
  const grid = checkbox(extensionOf(earlier ?? {}, "grid").valueBoolean);
  grid.classList.add("is-grid");
  const onPaper = checkbox(extensionOf(earlier ?? {}, "onPaper").valueBoolean ?? true);
  const items = itemList(earlier?.item ?? [blankItem()], () => grid.checked, "Add a question");
  const submit = async () =>
    save({
      ...earlier,
      resourceType: "Questionnaire",
      status: earlier?.status ?? "active",
      title: title.value.trim(),
      description: description.value.trim(),
      extension: extensionList({
        grid: grid.checked && { valueBoolean: true },
        onPaper: !onPaper.checked && { valueBoolean: false },
      }),
      item: items.read(),
    });
  const editor = form(
    "Save the form",
    submit,
    h("h2", {}, earlier ? `Change "${earlier.title}"` : "A new form"),
    field("Title", title),
    field("A note at its foot", description),
    tick("It is a grid: staff fill it in again and again, and see a column for each time", grid),
    tick("Print its answers on the patient's summary", onPaper),
    items.node,
  );
  editor.classList.add("form-editor");
  return editor;
}
