// The sheet that one shift hands to the next. On paper it is a table, one patient to a row.
import { h } from "../../common/dom.js";
import { call } from "../engine.js";
import { listStanding } from "../lacks.js";
import { printAfresh } from "../navigation.js";
import { bedOf, button, substances, triageTag } from "../parts.js";
import { inFull, siteNow } from "../time.js";
import { alertText, count, dotted, nameOf, standingAlerts, vitalsText, wardName } from "../words.js";
import { orderLines } from "./drugs.js";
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
      h("small", {}, dotted(bedOf(chart, ward), key, sex, age && `age ${age}`, blood_group)),
      chart.allergies.length > 0 && h("p", { class: "danger" }, `Allergic to ${substances(chart)}`),
    ),
    h(
      "td",
      {},
      line(chart.complaint),
      surgeries.map((note) => line(note.text)),
      line(vitalsText(chart)),
    ),
    h(
      "td",
      {},
      orders.map((order) => h("p", {}, orderLines(order))),
    ),
    h(
      "td",
      {},
      alerts.map((alert) => line(alertText(alert))),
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
    const columns = ["Patient", "Condition", "Drugs", "To check"].map((title) => h("th", { scope: "col" }, title));
    const rows = charts.map((chart) => row(chart, ward));
    return [
      button("Print", printAfresh, "primary wide"),
      h("h2", {}, dotted(wardName(ward) || "All wards", count(charts.length, "patient"), made, name)),
      notice,
      charts.length === 0
        ? nothing("Nobody is on this board.")
        : h("table", {}, h("thead", {}, h("tr", {}, columns)), h("tbody", {}, rows)),
    ];
  };
  return { title: "Handover", live: true, restMs: 10_000, draw };
}
