// Forms for drug orders and doses.
import { fill, h } from "../../common/dom.js";
import { t, term } from "../../common/messages.js";
import { orderTimes } from "../drug-words.js";
import { call } from "../engine.js";
import { leave } from "../navigation.js";
import { button } from "../parts.js";
import { siteNow } from "../time.js";
import { capital } from "../words.js";
import { choice, moment, number, read, required, text, tick } from "./fields.js";
import { noteLine } from "./findings.js";
import { chartForm, patient } from "./form.js";
import { picker } from "./picker.js";
/** @import { Leaf } from "../../common/dom.js" */
/** @import { Body, Chart, Order } from "../types.js" */

const routes = ["IV", "IM", "SC", "IO", "oral", "SL", "PR", "NG", "inhaled", "nasal", "topical", "eye", "ear", "other"];

/** @param {{ required: boolean }} route */
const drugFields = (route) =>
  h(
    "div",
    {},
    picker("drug", t("drugs.drug"), (typed) => call("drugNames", typed), required).node,
    choice("route", t("drugs.route"), routes, route),
  );

/**
 * Some fields, above the notes that the check has of them so far. Those need no press, so Record would not show them.
 * @param {Chart} chart
 * @param {string} kind
 * @param {Leaf[]} fields
 * @param {Body} [given] The rest of the record.
 */
function withNotes({ key }, kind, fields, given) {
  const notes = h("div", { role: "status" });
  let [busy, changed] = [false, false];
  async function oninput() {
    changed = true;
    if (busy) return;
    for (busy = true; changed;) {
      changed = false;
      const body = { ...given, ...read(all) };
      const draft = { write: { ...patient(key), kind, body }, now: siteNow() };
      const texts = body.drug ? await call("notes", draft).catch(() => []) : []; // Record says what is wrong
      fill(notes, texts.map(noteLine));
    }
    busy = false;
  }
  const all = h("div", { oninput }, fields, notes);
  void oninput();
  return all;
}

/** A stroke, "per" or a unit of time, in the app's languages. */
const perTime = /\/|\b(per|par|por)\b|hour|heure|hora|minut|год|хв|ساعة|ساعات|دقيقة/iu;

/**
 * Refuses a bare number, which could be mg or ml.
 * @param {Body} body
 */
export function requireUnits({ dose, rate, max_daily }) {
  for (const amount of [dose, rate, max_daily].filter(Boolean).map(String)) {
    if (!/\p{N}/u.test(amount) || !/\p{L}/u.test(amount)) throw new Error(t("drugs.needs_unit", { amount }));
  }
  if (rate && !perTime.test(String(rate))) throw new Error(t("drugs.needs_time", { rate: String(rate) }));
}

/**
 * The fields of each shape of order.
 * @returns {Record<string, Node[]>}
 */
function shapeFields() {
  const amount = text("dose", t("drugs.amount"), required);
  const start = moment("start", t("drugs.from"));
  const end = moment("end", t("drugs.until"));
  return {
    once: [amount, start],
    scheduled: [amount, number("every_h", t("drugs.every")), start, end],
    as_needed: [
      amount,
      text("indication", t("drugs.needed_for")),
      number("min_every_h", t("drugs.apart")),
      text("max_daily", t("drugs.max_daily")),
      start,
      end,
    ],
    infusion: [text("rate", t("drugs.rate"), required), text("dose", t("drugs.in_bag")), start, end],
  };
}

/** @param {Body} body */
function prepareOrder(body) {
  requireUnits(body);
  const { shape, every_h, min_every_h, start, at, end } = body;
  if (shape === "scheduled" && !(Number(every_h) > 0)) throw new Error(t("drugs.say_every"));
  if (shape === "as_needed" && !(Number(min_every_h) > 0)) throw new Error(t("drugs.say_apart"));
  if (end && Number(end) <= Number(start ?? at ?? siteNow())) throw new Error(t("drugs.ends_first"));
  return { body };
}

/** @param {Chart} chart */
export function orderForm(chart) {
  const shapes = shapeFields();
  const ofShape = h("div");
  const shape = choice("shape", t("drugs.shape"), Object.keys(shapes), { required: true });
  shape.addEventListener("input", ({ target }) =>
    fill(ofShape, shapes[/** @type {HTMLInputElement} */ (target).value]),
  );
  const fields = [withNotes(chart, "drug_order", [drugFields({ required: true }), shape, ofShape])];
  return chartForm(chart, { title: t("drugs.order_title"), kind: "drug_order", fields, prepare: prepareOrder });
}

/** @param {Order} order */
const orderCard = (order) => h("p", { class: "card" }, h("strong", {}, order.text), h("small", {}, orderTimes(order)));

/**
 * @param {Chart} chart
 * @param {Order} order
 */
export function stopForm(chart, order) {
  return chartForm(chart, {
    title: t("drugs.stop_title"),
    kind: "drug_order",
    fields: [orderCard(order), text("reason", t("form.why"))],
    prepare: (body) => ({ body: { ...body, drug: order.drug, stop: order.id } }),
  });
}

/**
 * What a dose's form asks before whether it was given. With no order, it first offers those that are due, which may be
 * far down the chart.
 * @param {Chart} chart
 * @param {Order} [order]
 */
function doseFields(chart, order) {
  if (order?.shape === "infusion")
    return [orderCard(order), text("rate", t("drugs.rate"), { value: order.running_rate ?? order.rate })];
  if (order) return [orderCard(order), text("dose", t("drugs.amount"), { value: order.dose })];
  const extra = chart.orders.length > 0 && tick("extra", t("drugs.extra"));
  const due = chart.orders.filter(
    ({ due_state, due_at = Infinity, allergy }) => due_state === "yes" && !allergy && due_at <= siteNow(),
  );
  const shortcuts = due.map((one) =>
    button(t("drugs.due", { doses: one.text }), () => leave(doseForm(chart, one)), "wide"),
  );
  return [...shortcuts, drugFields({ required: false }), text("dose", t("drugs.amount"), required), extra];
}

/**
 * A dose of an order, or of any drug. For an infusion it is a start, a new rate or a pause.
 * @param {Chart} chart
 * @param {Order} [order]
 * @returns {import("../navigation.js").Screen}
 */
export function doseForm(chart, order) {
  const against = order && { drug: order.drug, route: order.route, order: order.id, due: order.due };
  /** @param {Body} filled */
  const prepare = ({ outcome, extra, ...body }) => {
    const given = outcome === "given";
    if (!given && !body.reason) throw new Error(t("drugs.say_why"));
    if (given && !body.dose && !body.rate) throw new Error(t("drugs.say_amount"));
    if (given && body.reason) throw new Error(t("drugs.reason_but_given"));
    const asOrdered = order && (body.dose ?? body.rate) === (body.dose ? order.dose : order.rate);
    if (!asOrdered) requireUnits(body);
    return { body: { ...against, ...body, ...(extra && { order: "none" }), given } };
  };
  const infusion = order?.shape === "infusion";
  /** @param {string} outcome */
  const say = (outcome) =>
    infusion ? (outcome === "given" ? t("drugs.is_running") : t("drugs.is_paused")) : capital(term("outcome", outcome));
  const fields = [
    withNotes(chart, "drug_dose", doseFields(chart, order), against),
    choice("outcome", infusion ? t("drugs.ask_running") : t("drugs.ask_given"), ["given", "not_given"], {
      chosen: "given",
      say,
    }),
    text("reason", t("drugs.if_not")),
  ];
  return chartForm(chart, {
    title: infusion ? t("drugs.infusion") : t("chart.dose"),
    kind: "drug_dose",
    fields,
    prepare,
  });
}
