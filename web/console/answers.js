// The questions that a list raises, and the operator's answers to them.
import { h } from "../common/dom.js";
import { count } from "./words.js";

/** @typedef {{id: string, text: string, choices: string[], answer?: string}} Question */

/** @typedef {Record<string, string>} Answers By the id of each question. */

/**
 * The part of a query that gives some answers.
 * @param {Answers} answers
 */
export const answersQuery = (answers) =>
  new URLSearchParams(
    Object.entries(answers).flatMap(([id, choice]) => (choice ? [["answer", `${id}=${choice}`]] : [])),
  );

/**
 * @param {Record<string, string>} labels By the value of each choice.
 * @param {string} chosen
 * @param {(choice: string) => unknown} onChoice
 */
export function menu(labels, chosen, onChoice) {
  const options = Object.entries(labels).map(([value, label]) =>
    h("option", { value, selected: value === chosen }, label),
  );
  const select = h("select", {}, options);
  select.addEventListener("change", () => onChoice(select.value));
  return select;
}

/**
 * Shows each question with its choices. None is chosen for the operator, and an answer can be changed.
 * @param {Question[]} questions
 * @param {(id: string, choice: string) => unknown} onAnswer
 */
export function questionList(questions, onAnswer) {
  const open = questions.filter(({ answer }) => !answer).length;
  const menus = questions.map(({ id, text, choices, answer = "" }) => {
    const labels = Object.fromEntries([
      ["", "Choose…"],
      ...choices.map((choice) => [choice, choice.replaceAll("-", " ")]),
    ]);
    return h(
      "label",
      { class: !answer && "warn" },
      h("span", {}, text),
      menu(labels, answer, (choice) => onAnswer(id, choice)),
    );
  });
  return (
    questions.length > 0 && [h("h2", {}, open > 0 ? `${count(open, "question")} to answer` : "Your answers"), menus]
  );
}

/**
 * Shows a list again after an answer. Meanwhile the old preview cannot be used, so that what is written is what was shown.
 * @param {HTMLElement} place
 * @param {() => Promise<unknown>} show
 */
export async function showAgain(place, show) {
  place.inert = true;
  await show().catch((/** @type {Error} */ error) =>
    place.replaceChildren(h("p", { class: "problem", role: "alert" }, error.message)),
  );
  place.inert = false;
}
