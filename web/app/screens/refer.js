// Making the file that takes a patient's record to another site. It needs no server.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { carer } from "../carer.js";
import { call } from "../engine.js";
import { button } from "../parts.js";
import { saveFile } from "../shell.js";
import { currentSite } from "../sites.js";
import { dotted } from "../words.js";
/** @import { Screen } from "../navigation.js" */

/**
 * Each opening makes a new file under a new code. The file's name says nothing of the patient.
 * @param {string} key
 * @returns {Screen}
 */
export function referScreen(key) {
  const draw = async () => {
    const made = await call("refer", { key, site: currentSite()?.name ?? "", carer: await carer() });
    const name = `lifeboat-${made.made}.referral`;
    return [
      h("h2", {}, dotted(made.name, made.wristband)),
      h("p", { class: made.complete ? "lacks" : "lacks caution" }, made.text),
      button(t("referral.save"), () => saveFile(name, made.file), "primary wide"),
      h("p", {}, t("referral.code_advice")),
      h("p", { class: "card referral-code", dir: "ltr" }, made.code),
    ];
  };
  return { title: t("referral.file"), draw };
}
