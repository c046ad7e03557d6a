// The bar above every screen, the lock included. It names the site, and says what is wrong with the app itself.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { incomplete, reinstallFrom, updateNeeded } from "./install.js";
import { part } from "./parts.js";
import { currentSite, otherSites } from "./sites.js";

function warnings() {
  const unsent = otherSites().filter(([, site]) => site.unsaved && !site.practice);
  const mistakenFor = currentSite()?.mistakenFor;
  const newerServer = reinstallFrom();
  return [
    mistakenFor && t("sites.mistaken", { site: mistakenFor }),
    ...unsent.map(([, site]) =>
      t("sites.unsaved_elsewhere", { n: site.unsaved, site: site.name || t("sites.another") }),
    ),
    incomplete() && t("start.incomplete"),
    updateNeeded() && t("start.out_of_date"),
    newerServer && t("native.reinstall", { address: `${newerServer}/lifeboat.apk` }),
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
        site.practice && [" · ", t("sites.practice")],
      ),
    warnings().map((text) => text && h("p", { class: "warning", role: "status" }, text)),
  );
  if (!bar.isEqualNode(part("site").firstChild)) fill(part("site"), bar);
}
