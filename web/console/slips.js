// The slips that this tab has made. The server keeps no link, so they are kept here, for as long as the tab is open
// and signed in, and only until each is used or cancelled.
import { h } from "../common/dom.js";
import { qr } from "./ui.js";
/** @import { Addresses, Link } from "./types.js" */

/**
 * @typedef {object} Slip
 * @property {string} name
 * @property {string} ward
 * @property {string} [id] The server's name for it.
 * @property {Link} [join] Absent once it no longer works.
 * @property {"unused" | "joining" | "joined"} [state] Absent if it came to nothing.
 */

const key = "lifeboat-console-slips-1";

/** @returns {Slip[]} */
export const madeHere = () => JSON.parse(sessionStorage.getItem(key) ?? "[]");

/** @param {Slip[]} slips */
const save = (slips) => sessionStorage.setItem(key, JSON.stringify(slips));

/** @param {Slip} slip It replaces any earlier one in the name, as it does on the server. */
export const remember = (slip) => save([...madeHere().filter(({ name }) => name !== slip.name), slip]);

/**
 * Takes the server's word on some slips. A phone that has joined stays so, though a restarted server has yet to hear it.
 * @param {Slip[]} asked Those that had been made when the server was asked.
 * @param {Record<string, Slip["state"]>} states
 */
export const noteStates = (asked, states) =>
  save(
    madeHere().map((slip) => {
      if (!asked.some(({ id }) => id === slip.id)) return slip;
      const said = states[slip.id ?? ""];
      const state = said && slip.state === "joined" ? slip.state : said;
      return { ...slip, state, join: state === "unused" || state === "joining" ? slip.join : undefined };
    }),
  );

/** Forgets every slip, so that none is left for the next person at this browser. */
export const forgetSlips = () => sessionStorage.removeItem(key);

/**
 * Draws a slip for paper.
 * @param {Slip} slip
 * @param {Addresses} addresses
 * @param {string} site
 */
export function drawSlip({ name, ward, join }, { server, authority, android }, site) {
  const steps = [
    [
      "Join the clinic's Wi-Fi. If the phone says that it has no internet, choose to ",
      h("b", {}, "stay connected"),
      ", or it will leave. Scan code A, go past the warning, and save the certificate.",
    ],
    [
      h("b", {}, "Android: "),
      "in Settings, search for CA certificate, and install the file. Scan code B, tap Join, then Install app in the browser's menu. If a code does not open, turn mobile data off.",
    ],
    [
      h("b", {}, "iPhone: "),
      `in Settings, install the downloaded profile, then switch it on in General, About, Certificate Trust Settings. Open ${server.url} in Safari, tap Share, then Add to Home Screen. Open the app from the home screen, tap Scan the code, and scan code B.`,
    ],
    android && [
      h("b", {}, "Or the Android app (a preview), with no certificate: "),
      "scan code C, go past the warning, and install the file. Open Lifeboat, tap Scan the code, and scan code B. ",
      h("small", {}, `The file's SHA-256 is ${android.sha256.replace(/.{8}\B/g, "$& ")}.`),
    ],
    ["If the browser still warns, check the phone's date. Code B works once. Destroy this slip afterwards."],
  ];
  return (
    join &&
    h(
      "article",
      { class: "slip" },
      h(
        "div",
        {},
        h("figure", {}, qr(authority, "small"), h("figcaption", {}, "A: certificate")),
        android &&
          h(
            "figure",
            {},
            qr(android.download, "small"),
            h("figcaption", {}, "C: ", h("a", { href: android.download.url }, "Android app")),
          ),
      ),
      h(
        "div",
        {},
        h("h2", {}, h("bdi", {}, name), ward && `, ward ${ward}`),
        h("p", {}, site),
        h(
          "ul",
          {},
          steps.map((step) => step && h("li", {}, step)),
        ),
      ),
      h("figure", {}, qr(join), h("figcaption", {}, "B: ", h("a", { href: join.url }, "join"))),
    )
  );
}
