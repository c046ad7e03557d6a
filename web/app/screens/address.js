// Telling this phone where its server has moved to, and showing that to a colleague.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { qrCode, serverLink } from "../../common/qr.js";
import { call } from "../engine.js";
import { scanner } from "../scanner.js";
import { reason } from "../words.js";
/** @import { Screen } from "../navigation.js" */

const lookForMs = 15_000;
const followEveryMs = 500;

/** The address of the server that this phone is connected to, or nothing. */
async function connectedTo() {
  if (!(await call("status")).online) return "";
  const [server = "", ...others] = await call("servers");
  return others.length === 0 ? server : ""; // one that has just lost its server gives every address that it knows
}

/** @param {string} server */
function codeOf(server) {
  return h(
    "figure",
    { class: "server-code" },
    qrCode(serverLink(server, location.origin)),
    h("figcaption", { dir: "ltr" }, server),
    h("p", {}, t("moved.show_how", { scan: t("moved.scan") })),
  );
}

/** @returns {Screen} */
export const codeScreen = () => ({
  title: t("moved.code_title"),
  live: true,
  async draw() {
    const server = await connectedTo();
    return server ? codeOf(server) : h("p", {}, t("banner.no_server"));
  },
});

/**
 * @param {boolean} [scanning] The camera starts at once.
 * @returns {Screen}
 */
export function addressScreen(scanning = false) {
  const input = h("input", { required: true, inputmode: "url", dir: "ltr", autocapitalize: "none" });
  const outcome = h("p", { role: "status" });
  let [looked, following, shown, giveUpAt] = [false, false, "", Infinity];
  /** @param {string} server */
  function show(server) {
    shown = server;
    say("");
    form.reset();
    fill(page, server ? [h("p", { role: "status" }, t("more.found")), codeOf(server)] : asking);
  }
  /** Shows the server's code while the phone has a server, and asks again when it has none. Colleagues scan that code. */
  async function follow() {
    if (following) return;
    for (following = true; page.isConnected; await new Promise((resolve) => setTimeout(resolve, followEveryMs))) {
      const server = await connectedTo();
      if (server !== shown) show(server);
      else if (Date.now() > giveUpAt) say(t("more.not_found"));
    }
    following = false;
  }
  /**
   * @param {string} text
   * @param {number} [forMs] How long until the search counts as failed.
   */
  function say(text, forMs = Infinity) {
    fill(outcome, text);
    giveUpAt = Date.now() + forMs;
  }
  async function look() {
    try {
      await call("lookAt", input.value);
    } catch (error) {
      return say(reason(error));
    }
    looked = true;
    say(t("more.looking"), lookForMs);
    await follow();
  }
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return look();
  };
  const label = h("label", {}, t("more.address"), input);
  const form = h("form", { onsubmit }, label, h("button", { class: "primary wide" }, t("more.look")), outcome);
  const camera = scanner(input, look);
  const asking = [h("p", {}, t("moved.where")), camera, form];
  const page = h("div", {}, asking);
  function drawn() {
    if (looked) void follow();
    else if (scanning) camera.querySelector("button")?.click();
  }
  return { title: t("more.address_title"), draw: () => page, drawn };
}
