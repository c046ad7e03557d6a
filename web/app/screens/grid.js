// The table in which measurements are shown over time.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";

/** @typedef {{ label: string, cells: (import("../types.js").Cell | undefined)[], total?: boolean }} GridRow */

/**
 * A table that scrolls sideways. Rows with nothing in them are left out.
 * @param {string[]} headings
 * @param {GridRow[]} rows
 */
export function grid(headings, rows) {
  if (headings.length === 0) return h("small", {}, t("flowsheet.nothing"));
  const head = headings.map((heading) => h("th", { scope: "col" }, heading));
  const body = rows
    .filter(({ cells }) => cells.some(Boolean))
    .map(({ label, cells, total }) => {
      const values = cells.map((cell) => h("td", { class: cell?.abnormal && "danger" }, cell?.text));
      return h("tr", { class: total && "total" }, h("th", { scope: "row" }, label), values);
    });
  const table = h("table", {}, h("thead", {}, h("tr", {}, h("th"), head)), h("tbody", {}, body));
  return h("div", { class: "flowsheet sideways", tabindex: 0 }, table);
}
