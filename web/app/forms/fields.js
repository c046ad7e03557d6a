// The kinds of field that forms are made of, and how they become a record's body.
import { h } from "../../common/dom.js";
import { term } from "../../common/messages.js";
import { capital } from "../words.js";
/** @import { Attributes } from "../../common/dom.js" */
/** @import { Body } from "../types.js" */

/** For a field that must have more than spaces in it. */
export const required = { required: true, pattern: ".*\\S.*" };

/**
 * @param {string} name
 * @param {string} label
 * @param {Attributes} [attributes]
 */
export const text = (name, label, attributes) =>
  h("label", {}, label, h("input", { name, dir: "auto", maxlength: 200, ...attributes }));

/**
 * @param {string} name
 * @param {string} label
 * @param {Attributes} [attributes]
 * @param {string} [value]
 */
export const prose = (name, label, attributes, value) =>
  h(
    "label",
    {},
    label,
    Object.assign(h("textarea", { name, dir: "auto", rows: 4, ...attributes }), { value: value ?? "" }),
  );

/**
 * A browser's own number field drops a decimal comma, and other scripts' digits, as they are typed.
 * @param {string} name
 * @param {string} label
 * @param {Attributes} [attributes]
 */
export const number = (name, label, attributes) =>
  text(name, label, { inputmode: "decimal", dir: "ltr", "data-number": true, ...attributes });

/**
 * @param {string} name
 * @param {string} label
 * @param {Attributes} [attributes]
 */
export const moment = (name, label, attributes) => text(name, label, { type: "datetime-local", ...attributes });

/**
 * @param {string} name
 * @param {string} label
 */
export const tick = (name, label, checked = false) =>
  h("label", { class: "tick" }, h("input", { type: "checkbox", name, checked }), label);

/**
 * A row of large buttons, of which one can be chosen.
 * @param {string} name
 * @param {string} label
 * @param {string[]} values
 * @param {{ required?: boolean, chosen?: string, optional?: boolean, say?: (value: string) => string }} [options]
 */
export function choice(name, label, values, { required, chosen, optional = !required && !chosen, say } = {}) {
  let last = chosen ?? "";
  /** @param {Event} event A second press takes back a slip, such as a blood group that is not known. */
  const onclick = (event) => {
    const radio = /** @type {HTMLInputElement} */ (event.target);
    radio.checked = !optional || radio.value !== last;
    last = radio.checked ? radio.value : "";
  };
  const options = values.map((value) => {
    const radio = h("input", { type: "radio", name, value, required, checked: value === chosen, onclick });
    return h("label", { "data-value": value }, radio, say ? say(value) : capital(term(name, value)));
  });
  return h("fieldset", { name }, h("legend", {}, label), h("div", {}, options));
}

/**
 * Buttons of which any number can be chosen. Each is read as a field of its own, named by the name, a space and its value.
 * @param {string} name
 * @param {string} label
 * @param {string[]} values
 * @param {(value: string) => string} say
 * @param {string[]} [chosen]
 */
export function several(name, label, values, say, chosen = []) {
  const options = values.map((value) =>
    h(
      "label",
      {},
      h("input", { type: "checkbox", name: `${name} ${value}`, checked: chosen.includes(value) }),
      say(value),
    ),
  );
  return h("fieldset", { name }, h("legend", {}, label), h("div", {}, options));
}

/**
 * Sets fields side by side.
 * @param {...Node} fields
 */
export const pair = (...fields) => h("div", { class: "grid" }, fields);

/** The eight common blood groups. */
export const groups = ["O-", "O+", "A-", "A+", "B-", "B+", "AB-", "AB+"];

/** @param {HTMLInputElement | HTMLTextAreaElement} field */
const valueOf = (field) => (field.type === "checkbox" ? true : field.value.trim());

/**
 * The items of the daily report that have been ticked or unticked, since a record says only what has changed.
 * @param {Element} form
 * @returns {Body}
 */
function changedTicks(form) {
  const boxes = [...form.querySelectorAll(/** @type {"input"} */ ("input[data-report]"))];
  const changed = boxes.filter((box) => box.checked !== box.defaultChecked);
  const ticked = changed.filter((box) => box.checked).map((box) => box.value);
  const unticked = changed.filter((box) => !box.checked).map((box) => box.value);
  return {
    ...(ticked.length > 0 && { report_items: ticked }),
    ...(unticked.length > 0 && { report_items_clear: unticked }),
  };
}

/**
 * What has been filled in, as it was typed. Empty fields are left out.
 * @param {Element} form
 * @returns {Body}
 */
export function read(form) {
  const selector = "input:checked:not(.aside *), input:not([type=radio], [type=checkbox]), textarea";
  const fields = /** @type {(HTMLInputElement | HTMLTextAreaElement)[]} */ ([...form.querySelectorAll(selector)]);
  const filled = fields
    .filter((field) => field.name && field.value.trim())
    .map((field) => [field.name, valueOf(field)]);
  return { ...Object.fromEntries(filled), ...changedTicks(form) };
}
