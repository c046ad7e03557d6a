// Printable slips for new phones, and the list of which are ready.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { card, field, form, qr, table } from "../ui.js";

/** @import { Addresses, Link, Screen, Status } from "../types.js" */

const mostAtOnce = 500;
const invitedKey = "lifeboat-console-invited-1";

/** @returns {string[]} The names that this tab has made slips for. The links are secret, and are not kept. */
const invited = () => JSON.parse(sessionStorage.getItem(invitedKey) ?? "[]");

/**
 * Reads lines of "name, ward". A name such as "red 1-30" stands for thirty phones.
 * @param {string} text
 */
function parse(text) {
  const wanted = text.split("\n").flatMap((line) => {
    const [name = "", ward = ""] = line.split(/[,\t]/).map((part) => part.trim());
    const [, stem, from, to] = /^(.* )(\d+)-(\d+)$/.exec(name) ?? [];
    if (stem === undefined) return name ? [{ name, ward }] : [];
    const length = Math.min(Number(to) - Number(from) + 1, mostAtOnce + 1);
    if (length < 1) throw new Error(`${name} counts backwards.`);
    return Array.from({ length }, (_, i) => ({ name: `${stem}${Number(from) + i}`, ward }));
  });
  if (wanted.length === 0 || wanted.length > mostAtOnce) throw new Error(`List 1 to ${mostAtOnce} phones.`);
  const twice = wanted.find(({ name }, i) => wanted.findIndex((other) => other.name === name) < i);
  if (twice) throw new Error(`${twice.name} is listed twice.`);
  return wanted;
}

/**
 * @param {{name: string, ward: string}} phone
 * @param {Link} join
 * @param {Addresses} addresses
 */
function slip({ name, ward }, join, { server, authority }) {
  const steps = [
    ["Join the clinic's Wi-Fi. Scan code A, go past the warning, and save the certificate."],
    [
      h("b", {}, "Android: "),
      "in Settings, search for CA certificate, and install the file. Scan code B, tap Join, then Install app in the browser's menu.",
    ],
    [
      h("b", {}, "iPhone: "),
      `in Settings, install the downloaded profile, then switch it on in General, About, Certificate Trust Settings. Open ${server.url} in Safari, tap Share, then Add to Home Screen. Open the app from the home screen, tap Scan the code, and scan code B.`,
    ],
    ["Code B works once. Destroy this slip afterwards."],
  ];
  return h(
    "article",
    { class: "slip" },
    h("figure", {}, qr(authority, "small"), h("figcaption", {}, "A: certificate")),
    h(
      "div",
      {},
      h("h2", {}, name, ward && `, ward ${ward}`),
      h(
        "ul",
        {},
        steps.map((step) => h("li", {}, step)),
      ),
    ),
    h("figure", {}, qr(join), h("figcaption", {}, "B: ", h("a", { href: join.url }, "join"))),
  );
}

/** @param {Status} status */
function readyList(status) {
  const enrolled = new Set(status.phones.filter((p) => !p.revoked && !p.written_off).map((p) => p.name));
  const names = invited();
  const [ready, waiting] = [names.filter((name) => enrolled.has(name)), names.filter((name) => !enrolled.has(name))];
  const list = card(
    `${ready.length} of ${names.length} ready`,
    table(["Waiting", "Ready"], [[waiting.join(", "), ready.join(", ")]]),
  );
  return h("div", {}, h("div", { class: "screen-only" }, names.length > 0 && list));
}

/**
 * @param {Addresses} addresses
 * @returns {Screen}
 */
export function enrol(addresses) {
  const list = h("textarea", { rows: 4, required: true, placeholder: "theatre tablet, 1\nred 1-30, 2" });
  const [slips, printing] = [h("div"), h("p")];
  async function make() {
    const wanted = parse(list.value);
    fill(slips);
    for (const phone of wanted) {
      slips.append(slip(phone, /** @type {Link} */ (await call("POST", "invitations", phone)), addresses));
      sessionStorage.setItem(invitedKey, JSON.stringify([...new Set([...invited(), phone.name])]));
      fill(printing, h("button", { onclick: () => print() }, "Print the slips"));
    }
  }
  const ask = card(
    "Enrol phones",
    h("p", {}, "Keep one enrolled phone open nearby while others join. A slip lets its holder read the records."),
    form(
      "Make the slips",
      make,
      field('One phone to a line: its name, a comma, its ward. "red 1-30" is thirty phones.', list),
    ),
    printing,
  );
  return { before: h("div", { class: "screen-only" }, ask), live: readyList, after: slips };
}
