// Forms that refer a patient, and that decide about an order which a referral offers.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { paperScreen } from "../screens/paper.js";
import { prose, required, text } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Chart, Offer } from "../types.js" */

/** @param {Chart} chart */
export function referralForm(chart) {
  const fields = [
    text("to", t("referral.to"), required),
    prose("reason", t("referral.reason"), { required: true, rows: 2 }),
    text("transport", t("referral.transport")),
    text("contact", t("referral.contact")),
    text("contact_there", t("referral.contact_there")),
  ];
  return chartForm(chart, {
    title: t("chart.refer"),
    kind: "referral",
    fields,
    prepare: (body) => ({ body, next: paperScreen(chart.key) }),
  });
}

/**
 * The order is written as the sender had it, and is checked against this site's table of drugs like any other.
 * @param {Chart} chart
 * @param {Offer} offer
 */
export const continueForm = (chart, offer) =>
  chartForm(chart, {
    title: t("referral.continue"),
    kind: "drug_order",
    fields: [h("p", { class: "card" }, offer.text)],
    prepare: (body) => ({ body: { ...offer.body, ...body, continues: offer.origin } }),
  });

/**
 * @param {Chart} chart
 * @param {Offer} offer
 */
export const declineForm = (chart, offer) =>
  chartForm(chart, {
    title: t("referral.decline"),
    kind: "acknowledge",
    fields: [h("p", { class: "card" }, offer.text), text("note", t("form.why"))],
    prepare: (body) => ({ body: { ...body, alert: offer.origin, declined: offer.body.drug } }),
  });
