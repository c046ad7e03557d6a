// What a chart shows of the referral that its patient came with.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { continueForm, declineForm } from "../forms/referral.js";
import { open, openWhenMade } from "../navigation.js";
import { careButton, section } from "../parts.js";
/** @import { Chart, Offer } from "../types.js" */

/** @param {Chart} chart */
export function receivedSection(chart) {
  if (!chart.received) return [];
  const { text, complete, offers } = chart.received;
  /** @param {Offer} offer */
  const card = (offer) =>
    h(
      "div",
      { class: "card offer" },
      h("strong", {}, offer.text),
      h(
        "div",
        { class: "grid" },
        careButton(t("referral.decline"), () => open(declineForm(chart, offer)), "quiet"),
        careButton(t("referral.continue"), () => openWhenMade(() => continueForm(chart, offer))),
      ),
    );
  return [
    h(
      "details",
      { class: complete ? "lacks" : "lacks caution", open: offers.length > 0 },
      h("summary", {}, t(complete ? "referral.came_with" : "referral.came_with_part")),
      text,
    ),
    section(t("referral.offers"), offers.map(card)),
  ];
}
