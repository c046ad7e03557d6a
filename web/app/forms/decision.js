// The form on which a carer records what was decided about a hazard.
import { h } from "../../common/dom.js";
import { open } from "../navigation.js";
import { button } from "../parts.js";
import { required, text } from "./fields.js";
import { formScreen } from "./form.js";
/** @import { Alert } from "../types.js" */

/** @param {Alert} hazard */
function decisionForm(hazard) {
  return formScreen(hazard.entity, {
    title: "Decide",
    kind: "acknowledge",
    heading: h("p", { class: "card" }, hazard.text, h("small", {}, hazard.entity.key)),
    fields: [
      h("p", {}, "If a record is wrong, correct that instead. Otherwise the decision is kept under your name."),
      text("decision", "What was decided", required),
    ],
    prepare: (body) => ({ body: { ...body, alert: hazard.id } }),
  });
}

/** @param {Alert} hazard */
export const decideButton = (hazard) => button("Decide", () => open(decisionForm(hazard)));
