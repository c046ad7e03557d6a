// The sheet that one shift hands to the next. On paper it is a table, one patient to a row.
import { h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { call } from "../engine.js";
import { listStanding } from "../lacks.js";
import { printAfresh } from "../navigation.js";
import { bedOf, button, substances, triageTag } from "../parts.js";
import { inFull, siteNow } from "../time.js";
import { alertText, decidedHazards, dotted, nameOf, standingAlerts, vitalsText, wardName, when } from "../words.js";
import { orderLines } from "./drugs.js";
import { flagLine } from "./flag.js";
import { itemLines, measuredLines } from "./items.js";
import { taskLines } from "./tasks.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart, Status } from "../types.js" */

/** @param {string | undefined} text */
const line = (text) => text && h("p", {}, text);

/**
 * @param {Chart} chart
 * @param {string} ward
 */
function row(chart, ward) {
  const { key, sex, age, blood_group, orders, surgeries } = chart;
  const alerts = standingAlerts(chart.alerts);
  return h(
    "tr",
    {},
    h(
      "th",
      { scope: "row" },
      h("div", { class: "split" }, h("span", {}, nameOf(chart)), triageTag(chart)),
      h("small", {}, dotted(bedOf(chart, ward), key, term("sex", sex), age && t("patient.age", { age }), blood_group)),
      chart.allergies.length > 0 &&
        h("p", { class: "danger" }, t("patient.allergic", { substances: substances(chart) })),
    ),
    h(
      "td",
      {},
      flagLine(chart),
      line(chart.complaint),
      itemLines(chart),
      surgeries.map((note) => line(note.text)),
      chart.taken_out?.map(({ text, at }) => line(dotted(text, when(at)))),
      line(vitalsText(chart)),
      measuredLines(chart),
    ),
    h(
      "td",
      {},
      orders.map((order) => h("p", {}, orderLines(order))),
    ),
    h(
      "td",
      {},
      chart.tasks.filter((task) => task.record).map((task) => h("p", {}, taskLines(task))),
      alerts.map((alert) => line(alertText(alert))),
      decidedHazards(chart.alerts).map(line),
      !chart.complete && h("small", { class: "caution" }, chart.lacks),
    ),
  );
}

/**
 * @param {Status} status
 * @returns {Screen}
 */
export function handoverScreen({ ward, name }) {
  const draw = async () => {
    const { notice, nothing } = await listStanding();
    const charts = await call("handover");
    const made = inFull(siteNow());
    const columns = ["patient", "condition", "drugs", "to_check"].map((name) =>
      h("th", { scope: "col" }, t(`paper.column_${name}`)),
    );
    const title = dotted(wardName(ward) || t("board.all_wards"), t("board.patients", { n: charts.length }), made, name);
    const onEachPage = h("tr", { class: "running-head" }, h("td", { colspan: columns.length }, title));
    const rows = charts.map((chart) => row(chart, ward));
    return [
      button(t("paper.print"), printAfresh, "primary wide"),
      h("h2", {}, title),
      notice,
      charts.length === 0
        ? nothing(t("board.nobody"))
        : h("table", {}, h("thead", {}, onEachPage, h("tr", {}, columns)), h("tbody", {}, rows)),
    ];
  };
  return { title: t("paper.handover"), live: true, restMs: 10_000, draw };
}
