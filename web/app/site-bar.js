// The bar above every screen, the lock included. It names the site, and says what is wrong with the app itself.
import { fill, h } from "../common/dom.js";
import { incomplete, updateNeeded } from "./install.js";
import { part } from "./parts.js";
import { currentSite, otherSites } from "./sites.js";
import { count } from "./words.js";

function warnings() {
  const unsent = otherSites().filter(([, site]) => site.unsaved > 0 && !site.practice);
  const mistakenFor = currentSite()?.mistakenFor;
  return [
    mistakenFor &&
      `This phone is NOT in ${mistakenFor}, and nothing written here goes there. Take it to the operator for a new slip.`,
    ...unsent.map(
      ([, site]) =>
        `${count(site.unsaved, "record")} for ${site.name || "another site"} not saved yet. See More, Sites.`,
    ),
    incomplete() &&
      "The browser has cleared part of this app. Keep it open until this line goes, or it will not start with no server.",
    updateNeeded() && "This app is out of date. It restarts by itself once this form is closed.",
  ];
}

/** Brings the bar up to date. */
export function showSite() {
  const site = currentSite();
  const bar = h(
    "div",
    {},
    site !== undefined &&
      site.name !== "" &&
      h(
        "p",
        { class: site.practice ? "practice" : "real" },
        h("bdi", {}, site.name),
        site.practice && " · Not for real patients",
      ),
    warnings().map((text) => text && h("p", { class: "warning", role: "status" }, text)),
  );
  if (!bar.isEqualNode(part("site").firstChild)) fill(part("site"), bar);
}
