// Finds a patient of any ward by wristband or name. A scanner that types and presses Enter opens the chart.
import { fill, h } from "../../common/dom.js";
import { call } from "../engine.js";
import { registerForm } from "../forms/identity.js";
import { open } from "../navigation.js";
import { button, empty } from "../parts.js";
import { dotted, wardName } from "../words.js";
import { chartScreen } from "./chart.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Match } from "../types.js" */

/** @param {Match} match */
function row({ key, name, ward }) {
  const label = h("span", {}, h("strong", {}, name || "Name not known"), h("small", {}, dotted(key, wardName(ward))));
  return button(label, () => open(chartScreen(key)), "row");
}

/**
 * @param {string} ward
 * @returns {Screen}
 */
export function findScreen(ward) {
  const results = h("div");
  const input = h("input", { type: "search", autocomplete: "off", maxlength: 80, oninput: search });

  async function search() {
    const text = input.value.trim();
    const matches = text ? await call("find", text) : [];
    const others = [
      button(`Open wristband ${text}`, () => open(chartScreen(text)), "wide"),
      button("Register a new patient", () => open(registerForm(ward)), "wide"),
    ];
    fill(
      results,
      matches.map(row),
      text !== "" && matches.length === 0 && [empty("No match on this phone."), ...others],
    );
    return matches;
  }

  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    const [best] = await search();
    if (best?.key.toLowerCase() === input.value.trim().toLowerCase()) await open(chartScreen(best.key));
  }

  const draw = () => {
    setTimeout(() => input.select());
    return [h("form", { onsubmit }, h("label", {}, "Wristband or name", input)), results];
  };
  return { title: "Find", draw };
}
