// The form on which a carer records what was decided about a hazard.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { open } from "../navigation.js";
import { careButton } from "../parts.js";
import { required, text } from "./fields.js";
import { formScreen } from "./form.js";
/** @import { Alert } from "../types.js" */

/** @param {Alert} hazard */
function decisionForm(hazard) {
  return formScreen(hazard.entity, {
    title: t("inbox.decide"),
    kind: "acknowledge",
    heading: h("p", { class: "card" }, hazard.text, h("small", {}, hazard.entity.key)),
    fields: [h("p", {}, t("inbox.decide_hint")), text("decision", t("inbox.decision"), required)],
    prepare: (body) => ({
      body: { ...body, alert: hazard.id },
      also: hazard.unit ? [{ type: "blood_unit", key: hazard.unit }] : [],
    }),
  });
}

/** @param {Alert} hazard */
export const decideButton = (hazard) => careButton(t("inbox.decide"), () => open(decisionForm(hazard)));
