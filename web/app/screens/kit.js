// Agreeing to a change of the site's kit.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { lock } from "../lock.js";
import { reason } from "../words.js";
/** @import { Screen } from "../navigation.js" */

/**
 * The app never shows a code to agree to, and never asks for one. A thief with the old kit could make it do either.
 * @returns {Screen}
 */
export function kitScreen() {
  const input = h("input", { required: true, dir: "ltr", autocapitalize: "characters" });
  const outcome = h("p", { role: "status" });
  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    try {
      if (!(await call("isKitCode", input.value))) return fill(outcome, t("kit.mistyped"));
      await lock();
      await call("agreeToKit", input.value);
      fill(outcome, t("kit.agreed"));
    } catch (error) {
      fill(outcome, reason(error));
    }
  }
  const label = h("label", {}, t("kit.code"), input);
  const form = h("form", { onsubmit }, label, h("button", { class: "primary wide" }, t("kit.agree")), outcome);
  const draw = () => [h("p", {}, t("kit.purpose")), h("p", { class: "problem" }, t("kit.warning")), form];
  return { title: t("kit.title"), draw };
}
