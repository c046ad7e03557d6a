// How a carer ends an alert: by acknowledging it or, for a hazard, by recording what was decided.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { open, refresh } from "../navigation.js";
import { careButton } from "../parts.js";
import { record } from "../record.js";
import { reason } from "../words.js";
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

/** @param {Alert} alert */
export function acknowledgeButton({ id, entity }) {
  const write = { ...entity, kind: "acknowledge", body: { alert: id }, form: crypto.randomUUID() };
  return careButton(t("inbox.acknowledge"), () =>
    record(write).then(
      () => refresh(),
      (error) => window.alert(reason(error)),
    ),
  );
}
