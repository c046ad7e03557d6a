// The choice of what a phone may do.
import { h } from "../common/dom.js";

const roles = { carer: "Carer: reads and writes", reader: "Reader: only reads", holder: "Holder: only keeps copies" };

/**
 * @param {string} chosen
 * @param {import("../common/dom.js").Attributes} [attributes]
 */
export const roleSelect = (chosen, attributes = {}) =>
  h(
    "select",
    attributes,
    Object.entries(roles).map(([value, label]) => h("option", { value, selected: value === chosen }, label)),
  );
