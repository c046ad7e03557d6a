// Enrols this phone from an invitation's link.
import { h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { cover } from "./cover.js";
import { call } from "./engine.js";
import { button } from "./parts.js";
import { scanner } from "./scanner.js";
import { languagePicker } from "./screens/language.js";
import { showSite } from "./site-bar.js";
import { joinAnother, moveTo, noteSite, otherSites, siteOfSlip, takePress } from "./sites.js";
import { reason } from "./words.js";

// An iPhone's home-screen app has storage of its own, so an invitation used in Safari would be wasted.
const inSafariTab = "standalone" in navigator && navigator.standalone === false && navigator.maxTouchPoints > 0;

/**
 * @param {string} link
 * @param {string} problem
 * @returns {Promise<string>}
 */
function askForLink(link, problem) {
  return new Promise((given) => {
    const input = h("input", {
      type: "url",
      dir: "ltr",
      required: true,
      value: link,
      placeholder: "https://…/#join=…",
    });
    /** @param {Event} event */
    const onsubmit = (event) => {
      event.preventDefault();
      given(input.value.trim());
    };
    const needsSlip = link === "" || problem !== "";
    cover(
      t("join.title"),
      h("p", {}, needsSlip ? t("join.scan") : t("join.once")),
      inSafariTab && h("p", { class: "problem" }, t("join.safari")),
      problem !== "" && h("p", { class: "problem", role: "alert" }, problem),
      needsSlip && scanner(input, () => given(input.value)),
      h("form", { onsubmit }, h("label", {}, t("join.link"), input), h("button", { class: "primary" }, t("join.join"))),
      link === "" && otherSites().length === 0 && h("p", {}, t("moved.joined_before", { scan: t("moved.scan") })),
      otherSites().map(([store, { name }]) =>
        button(
          t("sites.go_back", { site: name || t("sites.earlier") }),
          async () => moveTo(store, await call("status")),
          "wide",
        ),
      ),
      languagePicker(() => given(askForLink(input.value, problem))),
    );
  });
}

/**
 * Puts the name of an invitation's site on the screen. A phone never joins without it, as it marks a practice site.
 * A store that has asked to join one site is never used for another, since a join that seemed to fail may go through.
 * @param {string} link
 * @param {boolean} pressed Whether Join has been.
 */
async function nameSite(link, pressed) {
  const statement = await siteOfSlip(link);
  const status = await call("status");
  if (status.site !== "" && status.site !== statement.key) {
    joinAnother(link, status, pressed);
    await new Promise(() => {}); // the page is going
  }
  noteSite(statement);
  showSite();
}

/**
 * Resolves once the phone is enrolled.
 * @param {string} link An invitation, or nothing.
 */
export async function join(link) {
  const reload = () => location.reload();
  addEventListener("hashchange", reload); // a slip was scanned while this page was open
  const named = link === "" ? undefined : nameSite(link, false).catch(() => {}); // Join tries again, and says why it fails
  for (let problem = "", pressed = takePress(); ; pressed = false) {
    if (!pressed) link = await askForLink(link, problem);
    cover(t("join.joining"));
    try {
      await named;
      await nameSite(link, true);
      await call("join", link);
      return removeEventListener("hashchange", reload);
    } catch (error) {
      problem = reason(error);
    }
  }
}
