// A patient whom a search has found.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { open } from "../navigation.js";
import { button } from "../parts.js";
import { dotted, wardName } from "../words.js";
/** @import { ScreenOf } from "../navigation.js" */
/** @import { Match } from "../types.js" */

/**
 * @param {Match} match
 * @param {ScreenOf} chartScreen
 */
export function matchRow({ key, name, ward, left, discharged }, chartScreen) {
  const outcome = discharged ? t("patient.discharged", { outcome: term("outcome", discharged) }) : t("find.left");
  const label = h(
    "span",
    {},
    h("strong", {}, name || t("patient.no_name")),
    h("small", {}, dotted(key, wardName(ward), left && outcome)),
  );
  return button(label, () => open(chartScreen(key)), "row");
}
