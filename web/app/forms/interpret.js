// Turns the numbers and times that were typed into those that were meant. The engine reads them, as it does the API's.
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { siteNow, when } from "../time.js";
import { reason } from "../words.js";
import { choice, read } from "./fields.js";
/** @import { Body } from "../types.js" */

/**
 * In the hour that repeats when the clocks go back, this asks which of the two is meant.
 * @param {HTMLInputElement} field
 */
async function readTime(field) {
  const moments = await call("readTime", field.value);
  const possible = moments.filter((moment, i) => i === 0 || field.name !== "at" || moment <= siteNow());
  if (possible.length === 1) return possible[0];
  const name = `${field.name} hour`;
  const asked = field.form?.querySelector(`fieldset[name="${name}"]`);
  const answer = Number(asked?.querySelector(/** @type {"input"} */ (":checked"))?.value);
  if (possible.includes(answer)) return answer;
  asked?.remove();
  const question = choice(name, t("form.which_time"), possible.map(String), { say: (moment) => when(Number(moment)) });
  question.classList.add("aside");
  field.parentElement?.after(question);
  question.scrollIntoView({ block: "center" });
  throw new Error(t("form.time_twice"));
}

/**
 * The record's body. It throws, naming the field, if something cannot be read in exactly one way.
 * @param {HTMLFormElement} form
 * @returns {Promise<Body>}
 */
export async function interpret(form) {
  const body = read(form);
  for (const field of form.querySelectorAll(/** @type {"input"} */ ("input[data-number], [type=datetime-local]"))) {
    if (!(field.name in body)) continue;
    try {
      body[field.name] = await (field.type === "text" ? call("readNumber", field.value) : readTime(field));
    } catch (error) {
      throw new Error(t("form.field_error", { field: field.parentElement?.textContent, reason: reason(error) }), {
        cause: error,
      });
    }
  }
  return body;
}
