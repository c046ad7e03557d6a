// Shows and sets the site's time zone.
import { h } from "../../common/dom.js";
import { call } from "../api.js";
import { card, field, form } from "../ui.js";
import { deviceZone } from "../words.js";

/** @import { Status } from "../types.js" */

export function zoneCard() {
  const input = h("input", { list: "zones", required: true, value: deviceZone, autocapitalize: "none" });
  const names = Intl.supportedValuesOf("timeZone").map((value) => h("option", { value }));
  const current = h("p");
  const set = () => call("POST", "zone", { name: input.value.trim() });
  const fields = [field("Time zone", input), h("datalist", { id: "zones" }, names)];

  /** @param {Status} status */
  function show({ zone }) {
    const text = zone
      ? `Every phone shows and reads times in ${zone}, and its days begin at midnight there.`
      : "None is set yet, so the site will take the zone of the first app that connects.";
    if (text !== current.textContent) current.textContent = text;
  }
  return { element: card("The site's clocks", current, form("Set the zone", set, fields)), show };
}
