// The form that strikes a record through.
import { h } from "../../common/dom.js";
import { dotted, when } from "../words.js";
import { required, text } from "./fields.js";
import { formScreen } from "./form.js";
/** @import { Entity, Line } from "../types.js" */

/** @param {Line} target */
export function correctionForm(target) {
  const [entity, ...also] = /** @type {[Entity, ...Entity[]]} */ (target.entities);
  return formScreen(entity, {
    title: "Correct",
    kind: "correction",
    heading: h(
      "p",
      { class: "card" },
      target.text,
      h("small", {}, dotted(entity.key, when(target.time), target.author)),
    ),
    fields: [
      h("p", {}, "This record will stay in the chart, struck through. Afterwards, record what is right."),
      text("reason", "What was wrong", required),
    ],
    prepare: (body) => ({ body: { ...body, target: target.id }, also }),
  });
}
