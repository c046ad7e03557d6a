// The slips that this tab has made. The server keeps no link, so they are kept here, for as long as the tab is open
// and signed in, and only until each is used or cancelled.
import { setPageDirection } from "../common/bidi.js";
import { fill, h } from "../common/dom.js";
import { language, t, useLanguage } from "../common/messages.js";
import { call } from "./api.js";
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
 * Has papers for staff drawn in a language, with the site's own corrections. The rest of the console stays in English.
 * @param {string} tag
 */
async function wordPapersIn(tag) {
  await useLanguage(tag, /** @type {Record<string, string>} */ (await call("GET", `languages/${tag}`)));
  document.documentElement.lang = "en";
  setPageDirection("ltr");
}

async function languageOptions() {
  const names = /** @type {Record<string, string>} */ (await call("GET", "languages"));
  return Object.entries(names).map(([value, name]) => h("option", { value, selected: value === "en" }, name));
}

/** A choice of language for a paper. Call `follow` before each drawing. */
export function languageChoice() {
  const element = h("select");
  /** The tag of the language that has been loaded. */
  let worded = "";
  async function follow() {
    if (element.options.length === 0) fill(element, await languageOptions());
    const chosen = element.value;
    if (worded !== chosen) await wordPapersIn(chosen);
    worded = chosen;
  }
  return { element, follow };
}

/**
 * Draws a slip for paper.
 * @param {Slip} slip
 * @param {Addresses} addresses
 * @param {string} site
 */
export function drawSlip({ name, ward, join }, { server, authority, android }, site) {
  /** @type {(name: string, values?: Record<string, string>) => (Node | string)[]} */
  const way = (name, values) => [h("b", {}, t(`slip.${name}_title`)), " ", t(`slip.${name}`, values)];
  const buttons = { join: t("join.join"), scan: t("scan.start") };
  const steps = [
    t("slip.wifi"),
    way("android", { join: buttons.join }),
    way("iphone", { address: server.url, scan: buttons.scan }),
    android && [
      ...way("app", { scan: buttons.scan }),
      " ",
      h("small", {}, t("slip.hash", { hash: android.sha256.replace(/.{8}\B/g, "$& ") })),
    ],
    t("slip.last"),
  ];
  return (
    join &&
    h(
      "article",
      { class: "slip", lang: language(), dir: t("language.direction") },
      h(
        "div",
        {},
        h("figure", {}, qr(authority, "small"), h("figcaption", {}, t("slip.code_a"))),
        android &&
          h(
            "figure",
            {},
            qr(android.download, "small"),
            h("figcaption", {}, h("a", { href: android.download.url }, t("slip.code_c"))),
          ),
      ),
      h(
        "div",
        {},
        h("h2", {}, h("bdi", {}, name), ward && t("slip.ward", { ward })),
        h("p", {}, site),
        h(
          "ul",
          {},
          steps.map((step) => step && h("li", {}, step)),
        ),
      ),
      h("figure", {}, qr(join), h("figcaption", {}, h("a", { href: join.url }, t("slip.code_b")))),
    )
  );
}
