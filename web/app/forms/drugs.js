// Forms for drug orders and doses.
import { h } from "../../common/dom.js";
import { orderText, orderTimes } from "../words.js";
import { choice, number, required, text } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Body, Chart, Order } from "../types.js" */

/**
 * It offers the names of the open orders, since a dose counts against the order of the same name.
 * @param {Chart} chart
 */
const drugFields = ({ orders }) => [
  text("drug", "Drug", { ...required, list: "ordered" }),
  h(
    "datalist",
    { id: "ordered" },
    orders.map((order) => h("option", { value: order.drug })),
  ),
  text("dose", "Amount, with its unit", required),
  choice("route", "Route", ["IV", "IM", "oral", "other"]),
];

/** @param {Order} order */
const orderCard = (order) =>
  h("p", { class: "card" }, h("strong", {}, orderText(order)), h("small", {}, orderTimes(order)));

/** @param {Chart} chart */
export function orderForm(chart) {
  const fields = [...drugFields(chart), number("every_h", "Every how many hours (empty for once)")];
  return chartForm(chart, { title: "Drug order", kind: "drug_order", fields });
}

/**
 * @param {Chart} chart
 * @param {Order} order
 */
export function stopForm(chart, order) {
  return chartForm(chart, {
    title: "Stop an order",
    kind: "drug_order",
    fields: [orderCard(order), text("reason", "Why")],
    prepare: (body) => ({ body: { ...body, drug: order.drug, stop: order.id } }),
  });
}

/**
 * A dose of an order, or of any drug.
 * @param {Chart} chart
 * @param {Order} [order]
 */
export function doseForm(chart, order) {
  const against = order && { drug: order.drug, route: order.route, order: order.id, due: order.due };
  /** @param {Body} filled */
  const prepare = ({ outcome, ...body }) => {
    const given = outcome === "given";
    if (!given && !body.reason) throw new Error("Say why it was not given");
    if (given && !body.dose) throw new Error("Say how much was given");
    if (given && body.reason) throw new Error("There is a reason for not giving it, but it is marked as given");
    return { body: { ...against, ...body, given } };
  };
  const fields = [
    order ? [orderCard(order), text("dose", "Amount, with its unit", { value: order.dose })] : drugFields(chart),
    choice("outcome", "Was it given?", ["given", "not_given"], { chosen: "given" }),
    text("reason", "If not, why"),
  ];
  return chartForm(chart, { title: "Dose", kind: "drug_dose", fields, prepare });
}
