// The ticks that a form has for the daily report. The site's table says which they are.
// A label that Lifeboat ships with is shown in the reader's language, and a site's own as it was written.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { descriptorOf } from "../kinds.js";
/** @import { ReportItem } from "../types.js" */

/** @param {string} tick */
const codeOf = (tick) => tick.split(" ")[0];

/**
 * @param {ReportItem} item
 * @param {string[]} ticked
 */
function box({ code, label }, ticked) {
  const earlier = ticked.find((tick) => codeOf(tick) === code);
  const value = earlier ?? `${code} ${label}`;
  return h(
    "label",
    {},
    h("input", { type: "checkbox", "data-report": true, value, checked: Boolean(earlier) }),
    term("report", label),
  );
}

/**
 * A registration's many ticks are folded away, so that they slow nobody down in a rush.
 * @param {string} kind
 * @param {string[]} [ticked] What the chart has already.
 */
export function reportTicks(kind, ticked = []) {
  const groups = h("div");
  void call("reportItems").then((all) => {
    const items = all.filter(({ source }) => descriptorOf(kind).report?.includes(source));
    const fieldsets = [...new Set(items.map(({ group }) => group))].map((group) => {
      const boxes = items.filter((item) => item.group === group).map((item) => box(item, ticked));
      return h("fieldset", {}, h("legend", {}, term("report", group)), h("div", {}, boxes));
    });
    fill(groups, fieldsets);
  });
  const open = kind !== "register" || ticked.length > 0;
  return h("details", { class: "aside ticks", open }, h("summary", {}, t("form.daily_report")), groups);
}
