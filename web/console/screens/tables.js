// The site's own tables, which the app goes by.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { field, form } from "../ui.js";

/**
 * A table that is edited as text.
 * @param {string} path Under /api/v1/.
 * @param {string} name
 * @param {string} advice
 */
function tableCard(path, name, advice) {
  const text = h("textarea", { rows: 16, spellcheck: "false" });
  const verdict = h("p", { class: "good", role: "status" });
  async function load() {
    text.value ||= /** @type {{table: string}} */ (await call("GET", path)).table;
  }
  async function save() {
    fill(verdict);
    await call("POST", path, { table: text.value });
    fill(verdict, `Saved. Each phone will use these ${name} once it has connected.`);
  }
  return h(
    "details",
    { class: "card", ontoggle: load },
    h("summary", {}, `Change the site's ${name}`),
    h("p", {}, advice),
    form(`Save the ${name}`, save, field(`The ${name}`, text)),
    verdict,
  );
}

export const tableCards = () => [
  tableCard("drugs", "drugs", "The app checks no amount until a clinician has put a maximum here."),
  tableCard("drug-classes", "classes of drug", "An allergy to one drug of a class warns of all the others."),
  tableCard("scores", "early warning scores", "These flag a patient who is getting worse, and move them up the board."),
  tableCard("beds", "beds", "The app counts free beds from this list, under Mass casualty."),
];
