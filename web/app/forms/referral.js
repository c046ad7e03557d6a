// Forms that decide about an order which a referral offers.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { when } from "../time.js";
import { choice, moment, text } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Chart, Offer } from "../types.js" */

/**
 * Asks when the next dose is, since a sender's slow clock looks like a long journey.
 * @param {Offer} offer
 * @param {number} next By the file.
 */
function nextDoseFields({ in_doubt }, next) {
  const question = in_doubt ? t("referral.next_doubted") : t("referral.next_question", { time: when(next) });
  /** @type {Record<string, string>} */
  const labels = {
    right: t("referral.next_right"),
    other: t("referral.next_other"),
    cannot_tell: t("referral.cannot_tell"),
  };
  const answers = Object.keys(labels).filter((answer) => !in_doubt || answer !== "right");
  return [
    choice("next", question, answers, { required: true, say: (answer) => labels[answer] ?? "" }),
    moment("next_dose", t("referral.next_time")),
  ];
}

/**
 * The order is written as the sender had it, and is checked against this site's table of drugs like any other.
 * @param {Chart} chart
 * @param {Offer} offer
 */
export async function continueForm(chart, offer) {
  const byFile = await call("nextDose", { key: chart.key, origin: offer.origin });
  return chartForm(chart, {
    title: t("referral.continue"),
    kind: "drug_order",
    fields: [h("p", { class: "card" }, offer.text), byFile > 0 && nextDoseFields(offer, byFile)],
    prepare: ({ next, next_dose: typed, ...body }) => {
      if (next === "other" && !typed) throw new Error(t("referral.next_missing"));
      const next_dose = next === "cannot_tell" ? next : (typed ?? (next && byFile));
      return { body: { ...offer.body, ...body, continues: offer.origin, next_dose } };
    },
  });
}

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
