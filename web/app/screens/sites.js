// Leaving one site for another.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { leave, open } from "../navigation.js";
import { button, section } from "../parts.js";
import { currentSite, joinAnother, moveTo, otherSites, siteOfSlip } from "../sites.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Status } from "../types.js" */

const here = () => currentSite()?.name || t("sites.this");

/**
 * Says what becomes of the current site's records if the phone leaves.
 * @param {Status} status
 */
function whatStays({ local, sending, copies }) {
  const unsaved = local + sending;
  return [
    h("p", {}, t("sites.records_stay", { site: here() })),
    unsaved > 0 && h("p", { class: "lacks caution" }, t("sites.unsaved_stay", { n: unsaved, site: here() })),
    copies.carried > 0 && h("p", { class: "lacks caution" }, t("sites.carries", { n: copies.carried, site: here() })),
  ];
}

/**
 * @param {() => Status} status
 * @returns {Screen}
 */
export function sitesScreen(status) {
  const draw = () => [
    h("h2", {}, t("sites.working_in", { site: here() })),
    ...whatStays(status()),
    button(t("sites.join_another"), () => joinAnother("", status()), "wide"),
    section(
      t("sites.left"),
      otherSites().map(([store, { name, unsaved = 0 }]) => {
        const label = [
          t("sites.go_back", { site: name || t("sites.earlier") }),
          unsaved > 0 && h("small", {}, t("sites.unsaved", { n: unsaved })),
        ];
        return button(label, () => moveTo(store, status()), "wide");
      }),
    ),
  ];
  return { title: t("sites.title"), draw };
}

/**
 * Asks what to do with a slip that was scanned on a phone that has already joined a site.
 * @param {string} link
 * @param {() => Status} status
 */
export async function offerSlip(link, status) {
  const asked = siteOfSlip(link);
  await asked.catch(() => {}); // the screen shows why
  const draw = async () => {
    const { site, key } = await asked;
    const stay = button(t("sites.stay", { site: here() }), () => leave(), "wide");
    if (key === currentSite()?.key && !status().refused) {
      return [h("p", {}, t("sites.already_joined", { site })), stay];
    }
    const [left] = otherSites().findLast(([, other]) => other.key === key) ?? [];
    const move =
      left !== undefined && key !== currentSite()?.key
        ? button(t("sites.go_back", { site }), () => moveTo(left, status()), "primary wide")
        : button(t("sites.join", { site }), () => joinAnother(link, status()), "primary wide");
    return [h("h2", {}, t("sites.slip_for", { site })), ...whatStays(status()), move, stay];
  };
  await open({ title: t("sites.new_slip"), draw });
}
