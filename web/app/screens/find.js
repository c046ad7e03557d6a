// Finds a patient of any ward by wristband or name, and blood by its number. A scanner that types and presses Enter opens the chart.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { registerForm } from "../forms/identity.js";
import { open, openWhenMade } from "../navigation.js";
import { button, careButton, empty } from "../parts.js";
import { scanner } from "../scanner.js";
import { unitRow } from "./blood.js";
import { chartScreen } from "./chart.js";
import { matchRow } from "./match.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Found } from "../types.js" */

const searchAgainMs = 1000; // while what was found may be out of date

/**
 * @param {Found} found
 * @param {string} text
 * @param {string} ward
 */
function listed({ lacks, matches, more, exact, units }, text, ward) {
  const wristband = /\p{N}/u.test(text) ? text : undefined;
  const nothing = matches.length + units.length === 0;
  return [
    lacks !== "" && h("p", { class: "lacks caution", role: "status" }, lacks),
    more > 0 &&
      h("p", { class: "lacks caution" }, t("find.showing", { shown: matches.length, all: matches.length + more })),
    matches.map((match) => matchRow(match, chartScreen)),
    units.map(unitRow),
    nothing && empty(t("find.no_match")),
    // A wristband that this phone has not met may be the start of ones that it has.
    !exact &&
      units.length === 0 &&
      (nothing || wristband !== undefined) && [
        button(t("find.open", { wristband: text }), () => open(chartScreen(text)), "wide"),
        careButton(t("find.register"), () => open(registerForm(ward, chartScreen, wristband)), "wide"),
      ],
  ];
}

/**
 * @param {string} ward
 * @returns {Screen}
 */
export function findScreen(ward) {
  const results = h("div");
  let again = 0;
  const input = h("input", { type: "search", dir: "auto", maxlength: 80, oninput: search });

  async function search() {
    const text = input.value.trim();
    const found = text ? await call("find", text) : undefined;
    if (text !== input.value.trim()) return undefined; // a later search is on its way
    const drawn = h("div", {}, found && listed(found, text, ward));
    if (!drawn.isEqualNode(results.firstChild)) fill(results, drawn);
    clearTimeout(again);
    if (found?.lacks) again = window.setTimeout(() => input.isConnected && search(), searchAgainMs);
    return found;
  }

  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    await openWhenMade(async () => {
      const found = await search();
      return found?.exact && found.matches[0] ? chartScreen(found.matches[0].key) : undefined;
    });
  }

  const camera = scanner(input, () => open(chartScreen(input.value.trim().slice(0, input.maxLength))));
  const draw = async () => {
    await search(); // what was found before may have changed since
    setTimeout(() => input.select());
    return [h("form", { onsubmit }, h("label", {}, t("find.label"), input)), results, camera];
  };
  return { title: t("tabs.find"), draw };
}
