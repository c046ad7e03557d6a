// The site's network: what to set when the server has a new address, the Wi-Fi's name, and the poster for staff.
import { fill, h } from "../../common/dom.js";
import { language, t } from "../../common/messages.js";
import { qrCode, serverLink, wifiLink } from "../../common/qr.js";
import { call } from "../api.js";
import { headings } from "../headings.js";
import { languageChoice } from "../slips.js";
import { card, careful, field, form } from "../ui.js";
import { count, some } from "../words.js";

/** @import { Screen, Status } from "../types.js" */

/** @param {Status["role"]} role */
const serverCode = ({ url = "", moved }) => qrCode(serverLink(url, moved?.from));

/**
 * Whether the move is what keeps the site from working. Once most phones have come, the rest can be told one by one.
 * @param {Status} status
 */
export function strandedByMove({ role: { moved }, phones }) {
  if (!moved?.untold.length) return moved !== undefined;
  return 2 * moved.untold.length >= phones.filter((phone) => !phone.revoked && !phone.written_off).length;
}

/**
 * @param {Status} status
 * @returns {[title: string, text: string]}
 */
export const moveVerdict = ({ role }) => [
  headings.moved,
  `Phones knew it at ${role.moved?.from ?? ""}, and a browser cannot find it by itself. See below for what to do.`,
];

/** @param {Status} status */
export function moveCard(status) {
  const { url, moved, calls_phones: calling, standby } = status.role;
  if (!moved) return null;
  const { from, untold, steps } = moved;
  const putBack = h(
    "ol",
    {},
    steps.map((step) => h("li", {}, step)),
  );
  const callPhones = () => call("POST", "calls");
  return card(
    strandedByMove(status) ? "Bring the phones back" : headings.moved,
    h(
      "p",
      {},
      ["It is at ", h("strong", { class: "address" }, url), ", and was at ", h("span", { class: "address" }, from)],
      untold.length > 0
        ? `. ${count(untold.length, "phone")} not connected since: ${some(untold)}.`
        : ". No phone has connected yet.",
    ),
    h(
      "details",
      { open: strandedByMove(status) },
      h("summary", {}, h("strong", {}, "Put the old address back, and nobody has to touch a phone")),
      putBack,
    ),
    h(
      "div",
      { class: "beside" },
      h(
        "div",
        {},
        h("p", {}, h("strong", {}, "Or keep the new address")),
        h("p", {}, "Staff press “Scan new address” in the app, and scan this code or a colleague's."),
        !standby && h("p", {}, h("a", { class: "button", href: "#network" }, "Print the poster")),
        h(
          "p",
          { class: "quiet" },
          calling
            ? "This server is calling each address of its subnet, for hubs and Android apps."
            : [
                "Hubs and Android apps find it by themselves, unless the router blocks their search. ",
                careful("Call them", "Send a small packet to each address of this server's subnet?", callPhones),
              ],
        ),
      ),
      serverCode(status.role),
    ),
  );
}

/** @param {Status} status */
export const addressCard = ({ role }) =>
  card(
    "This server's address",
    h("div", { class: "beside" }, h("p", { class: "address" }, role.url), serverCode(role)),
  );

/**
 * @param {Status} status
 * @param {string} wifi Empty if it is not known, and is to be written in by hand.
 * @param {string} password
 */
function poster({ site, role }, wifi, password) {
  /** @type {(label: string, value: string) => Node} */
  const fact = (label, value) =>
    h("p", {}, `${label}: `, h("bdi", { class: "address" }, wifi ? value || "—" : "_".repeat(20)));
  return h(
    "article",
    { class: "poster", lang: language(), dir: t("language.direction") },
    h("p", {}, h("bdi", {}, site)),
    h("h1", {}, t("poster.title")),
    h(
      "section",
      {},
      h(
        "div",
        {},
        h("h2", {}, t("poster.wifi")),
        fact(t("poster.name"), wifi),
        fact(t("poster.password"), password),
        wifi !== "" && h("p", {}, t("poster.wifi_how")),
      ),
      wifi !== "" && qrCode(wifiLink(wifi, password)),
    ),
    h(
      "section",
      {},
      h(
        "div",
        {},
        h("h2", {}, t("poster.app")),
        h("p", {}, t("poster.app_how", { scan: t("moved.scan") })),
        h("p", {}, h("bdi", { class: "address" }, role.url)),
      ),
      serverCode(role),
    ),
    h("p", {}, h("strong", {}, t("poster.never"))),
  );
}

/** @returns {Screen} */
export function network() {
  const [name, password] = [h("input", { required: true }), h("input", { spellcheck: "false" })];
  const outcome = h("p", { role: "status" });
  const languages = languageChoice();
  async function save() {
    fill(outcome);
    await call("POST", "wifi", { name: name.value, password: password.value });
    fill(outcome, "Saved. Write them on the kit's page too.");
  }
  let asked = false;
  /** The poster follows the fields, since a replacement can save nothing until a phone has come. @param {Status} status */
  async function live(status) {
    if (!asked) {
      const noted = /** @type {{wifi: string, password: string}} */ (await call("GET", "network"));
      if (name.value + password.value === "") [name.value, password.value] = [noted.wifi, noted.password];
      asked = true;
    }
    await languages.follow();
    return h("div", {}, poster(status, name.value, password.value));
  }
  const wifi = card(
    "The site's Wi-Fi",
    h("p", {}, "These go on the poster. Give a new router the same ones, and phones join it by themselves."),
    form("Save", save, field("Wi-Fi name", name), field("Wi-Fi password", password)),
    outcome,
  );
  const printing = card(
    "The poster",
    h("p", {}, "Put it up wherever staff work, and out of the public's sight. It lets nobody read a record."),
    field("Language of the poster", languages.element),
    h("button", { class: "primary", onclick: () => print() }, "Print the poster"),
  );
  return { before: h("div", { class: "screen-only columns" }, wifi, printing), live };
}
