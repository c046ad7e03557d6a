// The form that strikes a record through.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { patientHeading } from "../parts.js";
import { dotted, when } from "../words.js";
import { required, text } from "./fields.js";
import { formScreen } from "./form.js";
/** @import { Chart, Entity, Line, Page } from "../types.js" */

/**
 * @param {Line} target
 * @param {Page | Chart} page The chart that has it.
 */
export function correctionForm(target, page) {
  const given = page.at[target.id];
  const time =
    given === undefined
      ? when(target.time)
      : t("history.written_later", { given: when(given), written: when(target.time) });
  const [entity, ...also] = /** @type {[Entity, ...Entity[]]} */ (target.entities);
  return formScreen(entity, {
    title: t("history.correct"),
    kind: "correction",
    heading: h(
      "div",
      {},
      "stays" in page && patientHeading(page),
      h("p", { class: "card" }, target.text, h("small", {}, dotted(entity.key, time, target.author))),
    ),
    fields: [h("p", {}, t("history.correct_hint")), text("reason", t("history.what_was_wrong"), required)],
    prepare: (body) => ({ body: { ...body, target: target.id }, also }),
  });
}
