// Sheets of wristbands to print and cut. Their numbers are random, so any phone can make more with no server.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { qrCode } from "../../common/qr.js";
import { call } from "../engine.js";
import { button } from "../parts.js";
import { currentSite } from "../sites.js";
/** @import { Screen } from "../navigation.js" */

const bandsOnASheet = 7;

/** @param {{ key: string }} wristband */
export function band({ key }) {
  return h("div", { class: "band" }, qrCode(key, "Q"), h("strong", {}, key, h("small", {}, currentSite()?.name)));
}

/** @returns {Screen} */
export function wristbandsScreen() {
  const bands = h("div", { class: "bands" });
  /** @param {number} count */
  const renew = async (count) =>
    fill(bands, await Promise.all(Array.from({ length: count }, () => call("unknown").then(band))));
  /** Each printing has new numbers, so that no two patients get the same one. @param {number} sheets */
  const printer = (sheets) => {
    const n = sheets * bandsOnASheet;
    return button(t("surge.print", { n }), () => renew(n).then(() => print()), "primary wide");
  };
  const draw = async () => {
    await renew(1);
    return [h("p", { class: "unprinted" }, t("surge.print_advice")), printer(1), printer(10), bands];
  };
  return { title: t("surge.wristbands"), draw };
}
