// Copies between phones: whether the site could make them with no server, and what they have brought back.
import { h } from "../../common/dom.js";
import { card, table } from "../ui.js";
import { count, moment } from "../words.js";

/** @import { Exposure, Status } from "../types.js" */

/** @param {Exposure} exposure */
export function hubsCard({ hubs, listening }) {
  const advice =
    listening > 0
      ? "No phone has been reached by another. Check firewalls, and turn off client isolation on the access point."
      : "No connected phone listens for others. Browsers cannot, and the Android app and “lifeboat phone run” do.";
  return card(
    "While there is no server",
    hubs > 0
      ? [
          h("p", {}, h("span", { class: "good" }, count(hubs, "hub")), " can pass copies between phones."),
          h("p", { class: "quiet" }, "Each has been reached by another phone."),
        ]
      : [
          h("p", {}, h("span", { class: "warn" }, "No hubs"), ". Each new record would stay only on its own phone."),
          h("p", { class: "quiet" }, advice),
        ],
  );
}

/** @param {Status} status */
export function carriedCard({ from_holders: brought, phones }) {
  const rows = phones.flatMap(({ name, ward, known_until: until }) => (until ? [[name, ward, moment(until)]] : []));
  return (
    brought > 0 &&
    card(
      "Brought by other phones",
      h("p", {}, `${count(brought, "record")} came from phones that held copies for others.`),
      rows.length > 0 && [
        table(["Phone not heard from", "Ward", "Known up to"], rows),
        h("p", { class: "quiet" }, "Each may have written more since."),
      ],
    )
  );
}
