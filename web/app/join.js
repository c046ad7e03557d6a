// Enrols this phone from an invitation's link.
import { h } from "../common/dom.js";
import { cover } from "./cover.js";
import { call } from "./engine.js";
import { scanner } from "./scanner.js";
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
    cover(
      "Join this site",
      h("p", {}, link ? "This invitation works once, on one phone." : "Scan the code on your slip, or paste its link."),
      inSafariTab && h("p", { class: "problem" }, safariAdvice),
      problem !== "" && h("p", { class: "problem", role: "alert" }, problem),
      link === "" && scanner(input, () => given(input.value)),
      h("form", { onsubmit }, h("label", {}, "Invitation link", input), h("button", { class: "primary" }, "Join")),
    );
  });
}

/** Resolves once the phone is enrolled. */
export async function join() {
  addEventListener("hashchange", () => location.reload()); // a slip was scanned while this page was open
  // An invitation is always https, though the demo serves this page from a loopback address without it.
  let link = location.hash.startsWith("#join=") ? `https://${location.host}/${location.hash}` : "";
  for (let problem = ""; ;) {
    link = await askForLink(link, problem);
    cover("Joining…");
    try {
      return await call("join", link);
    } catch (error) {
      problem = reason(error);
    }
  }
}
