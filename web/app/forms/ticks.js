// The ticks that a form has for the daily report. The site's table says which they are.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
/** @import { ReportItem } from "../types.js" */

/** The sources of the items that each kind of record can tick. */
const sources = { register: ["pregnant", "diagnosis", "register"], surgery: ["surgery"], discharge: ["discharge"] };

/** @param {string} tick */
const codeOf = (tick) => tick.split(" ")[0];

/**
 * @param {ReportItem} item
 * @param {string[]} ticked
 */
function box({ code, label }, ticked) {
  const earlier = ticked.find((tick) => codeOf(tick) === code);
  const value = earlier ?? `${code} ${label}`;
  return h("label", {}, h("input", { type: "checkbox", "data-report": true, value, checked: Boolean(earlier) }), label);
}

/**
 * A registration's many ticks are folded away, so that they slow nobody down in a rush.
 * @param {keyof typeof sources} kind
 * @param {string[]} [ticked] What the chart has already.
 */
export function reportTicks(kind, ticked = []) {
  const groups = h("div");
  void call("reportItems").then((all) => {
    const items = all.filter(({ source }) => sources[kind].includes(source));
    const fieldsets = [...new Set(items.map(({ group }) => group))].map((group) => {
      const boxes = items.filter((item) => item.group === group).map((item) => box(item, ticked));
      return h("fieldset", {}, h("legend", {}, group), h("div", {}, boxes));
    });
    fill(groups, fieldsets);
  });
  const open = kind !== "register" || ticked.length > 0;
  return h("details", { class: "aside ticks", open }, h("summary", {}, t("form.daily_report")), groups);
}
