// Enrols this phone from an invitation's link.
import { h } from "../common/dom.js";
import { cover } from "./cover.js";
import { call } from "./engine.js";
import { button } from "./parts.js";
import { scanner } from "./scanner.js";
import { showSite } from "./site-bar.js";
import { joinAnother, moveTo, noteSite, otherSites, siteOfSlip, takePress } from "./sites.js";
import { reason } from "./words.js";

// An iPhone's home-screen app has storage of its own, so an invitation used in Safari would be wasted.
const inSafariTab = "standalone" in navigator && navigator.standalone === false && navigator.maxTouchPoints > 0;
const safariAdvice = "On an iPhone or iPad: tap Share, then Add to Home Screen, and scan the slip from there.";

/**
 * @param {string} link
 * @param {string} problem
 * @returns {Promise<string>}
 */
function askForLink(link, problem) {
  return new Promise((given) => {
    const input = h("input", { type: "url", required: true, value: link, placeholder: "https://…/#join=…" });
    /** @param {Event} event */
    const onsubmit = (event) => {
      event.preventDefault();
      given(input.value.trim());
    };
    const needsSlip = link === "" || problem !== "";
    cover(
      "Join this site",
      h(
        "p",
        {},
        needsSlip ? "Scan code B on your slip, or paste its link." : "This invitation works once, on one phone.",
      ),
      inSafariTab && h("p", { class: "problem" }, safariAdvice),
      problem !== "" && h("p", { class: "problem", role: "alert" }, problem),
      needsSlip && scanner(input, () => given(input.value)),
      h("form", { onsubmit }, h("label", {}, "Invitation link", input), h("button", { class: "primary" }, "Join")),
      otherSites().map(([store, { name }]) =>
        button(`Go back to ${name || "the earlier site"}`, async () => moveTo(store, await call("status")), "wide"),
      ),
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
    cover("Joining…");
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
