// What was written between a theft and its revocation. That is in the charts already, and is not held for review.
import { fill, h } from "../../common/dom.js";
import { card, field, form } from "../ui.js";
import { showRecords } from "./questions.js";

/** @import { Status } from "../types.js" */

/**
 * Records bear a phone's name without the mark that the list of phones gives to a copy, or to an earlier phone of that name.
 * @param {string} label
 */
const authorOf = (label) => label.replace(/( \((former|copy) [0-9a-f]{4}\))+$/, "");

export function theftCard() {
  const phone = h("select");
  const since = h("input", { type: "datetime-local" });
  const answer = h("div");
  const ask = () => showRecords(new URLSearchParams({ carer: phone.value, from: since.value }), answer);
  const element = card(
    "Already in the charts",
    h(
      "p",
      {},
      "What a thief wrote before the revocation is in the charts, and so is what has been accepted since. Look it over, and correct in the app whatever is false.",
    ),
    form(
      "Show what it wrote",
      ask,
      h("div", { class: "row" }, field("Revoked", phone), field("Last in safe hands", since)),
    ),
    answer,
  );
  element.hidden = true; // until there is a phone to ask about

  /** @param {Status} status */
  function show({ phones, servers }) {
    const options = phones
      .filter((p) => p.revoked && !p.retired)
      .map((p) => h("option", { value: authorOf(p.name) }, p.name));
    if (servers?.some((server) => server.revoked))
      options.push(h("option", { value: "" }, "A server, in anyone's name"));
    element.hidden = options.length === 0;
    if (options.length !== phone.length) fill(phone, options);
  }
  return { element, show };
}
