// A field that is picked from a list. Whatever is not on the list can still be typed.
import { fill, h } from "../../common/dom.js";
import { text } from "./fields.js";
/** @import { Attributes } from "../../common/dom.js" */

/**
 * A text field above a row of buttons, each of which fills it in.
 * @param {string} name
 * @param {string} label
 * @param {(typed: string) => Promise<string[]>} offer
 * @param {Attributes} [attributes]
 */
export function picker(name, label, offer, attributes) {
  const field = text(name, label, attributes);
  const input = /** @type {HTMLInputElement} */ (field.querySelector("input"));
  const offers = h("div", { class: "offers", role: "listbox" });
  let asked = 0;

  /** @param {string} value */
  function pick(value) {
    input.value = value;
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  async function refresh() {
    const turn = ++asked;
    const values = await offer(input.value.trim()).catch(() => []); // the field can be typed in without them
    if (turn !== asked) return;
    /** @param {string} value */
    const option = (value) => {
      const selected = String(value.toLowerCase() === input.value.trim().toLowerCase());
      return h(
        "button",
        { type: "button", role: "option", "aria-selected": selected, dir: "auto", onclick: () => pick(value) },
        value,
      );
    };
    fill(offers, values.map(option));
  }

  input.addEventListener("input", refresh);
  void refresh();
  return { node: h("div", {}, field, offers), input, refresh };
}
