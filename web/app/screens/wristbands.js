// Sheets of wristbands to print and cut. Their numbers are random, so any phone can make more with no server.
import { fill, h, svg } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { encode } from "../../common/vendor/uqr.js";
import { call } from "../engine.js";
import { button } from "../parts.js";
import { currentSite } from "../sites.js";
/** @import { Screen } from "../navigation.js" */

const bandsOnASheet = 7;

/** @param {string} text */
function qrCode(text) {
  const { size, data } = encode(text, { ecc: "Q", border: 4 }); // it still reads with a quarter of it soiled
  const squares = data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")));
  return svg("svg", { viewBox: `0 0 ${size} ${size}` }, svg("path", { d: squares.join("") }));
}

/** @param {{ key: string }} wristband */
export function band({ key }) {
  return h("div", { class: "band" }, qrCode(key), h("strong", {}, key, h("small", {}, currentSite()?.name)));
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
