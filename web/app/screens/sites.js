// Leaving one site for another.
import { h } from "../../common/dom.js";
import { leave, open } from "../navigation.js";
import { button, section } from "../parts.js";
import { currentSite, joinAnother, moveTo, otherSites, siteOfSlip } from "../sites.js";
import { count } from "../words.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Status } from "../types.js" */

const here = () => currentSite()?.name || "this site";

/**
 * Says what becomes of the current site's records if the phone leaves.
 * @param {Status} status
 */
function whatStays({ local, sending, copies }) {
  const unsaved = local + sending;
  return [
    h("p", {}, `The records of ${here()} stay on this phone, apart from any other site's, and you can come back.`),
    unsaved > 0 &&
      h(
        "p",
        { class: "lacks caution" },
        `${count(unsaved, "record")} not saved yet. They are sent only to ${here()}, and only when you come back to it. ` +
          "If any is of a patient at another site, write it there again.",
      ),
    copies.carried > 0 &&
      h(
        "p",
        { class: "lacks caution" },
        `This phone carries ${count(copies.carried, "record")} for other phones, which ${here()} may need. ` +
          "Stay until it has a server again, or give its operator this phone's handover file.",
      ),
  ];
}

/**
 * @param {() => Status} status
 * @returns {Screen}
 */
export function sitesScreen(status) {
  const draw = () => [
    h("h2", {}, `This phone is working in ${here()}`),
    ...whatStays(status()),
    button("Join another site", () => joinAnother("", status()), "wide"),
    section(
      "Sites that it has left",
      otherSites().map(([store, { name, unsaved }]) => {
        const label = [
          `Go back to ${name || "the earlier site"}`,
          unsaved > 0 && h("small", {}, `${count(unsaved, "record")} not saved yet`),
        ];
        return button(label, () => moveTo(store, status()), "wide");
      }),
    ),
  ];
  return { title: "Sites", draw };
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
    const stay = button(`Stay in ${here()}`, () => leave(), "wide");
    if (key === currentSite()?.key && !status().refused) {
      return [h("p", {}, `This phone has already joined ${site}. The slip has not been used.`), stay];
    }
    const [left] = otherSites().findLast(([, other]) => other.key === key) ?? [];
    const move =
      left !== undefined && key !== currentSite()?.key
        ? button(`Go back to ${site}`, () => moveTo(left, status()), "primary wide")
        : button(`Join ${site}`, () => joinAnother(link, status()), "primary wide");
    return [h("h2", {}, `This slip is for ${site}`), ...whatStays(status()), move, stay];
  };
  await open({ title: "A new slip", draw });
}
