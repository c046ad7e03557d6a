// The site's own tables, which the app goes by.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { field, form } from "../ui.js";
/** @import { Refusal } from "../api.js" */

/** The status by which the server asks whether a table of drugs is meant to drop some. */
const dropsMaximums = 428;

/**
 * A table that is edited as text.
 * @param {string} path Under /api/v1/.
 * @param {string} name
 * @param {string} advice
 */
function tableCard(path, name, advice) {
  const text = h("textarea", { rows: 16, spellcheck: "false" });
  const verdict = h("p", { class: "good", role: "status" });
  const gaps = h("div");
  async function load() {
    const stored = /** @type {{table: string, gaps?: string[]}} */ (await call("GET", path));
    text.value ||= stored.table;
    fill(
      gaps,
      stored.gaps?.map((gap) => h("p", { class: "warn" }, gap)),
    );
  }
  async function save() {
    fill(verdict);
    const body = { table: text.value };
    await call("POST", path, body).catch((/** @type {Refusal} */ refusal) => {
      if (refusal.status !== dropsMaximums || !confirm(`${refusal.message}. Save it all the same?`)) throw refusal;
      return call("POST", `${path}?drop_maximums`, body);
    });
    fill(verdict, `Saved. Each phone will use these ${name} once it has connected.`);
    await load();
  }
  load().catch(() => {}); // opening the card tries again, and says what went wrong
  const editor = h(
    "details",
    { ontoggle: load },
    h("summary", {}, `Change the site's ${name}`),
    h("p", {}, advice),
    form(`Save the ${name}`, save, field(`The ${name}`, text)),
    verdict,
  );
  return h("div", { class: "card" }, editor, gaps);
}

export const tableCards = () => [
  tableCard("drugs", "drugs", "A dose over a maximum here is a danger, and needs a reason. Have a clinician set them."),
  tableCard("drug-classes", "classes of drug", "An allergy to one drug of a class warns of all the others."),
  tableCard("scores", "early warning scores", "These flag a patient who is getting worse, and move them up the board."),
  tableCard("beds", "beds", "The app offers free beds from this list, and counts them under Mass casualty."),
  tableCard("tests", "tests", "Staff request these. A result beyond a critical limit alerts the patient's ward."),
  tableCard(
    "order-sets",
    "order sets",
    "One form gives or orders all the drugs of a set. Have a clinician write them.",
  ),
];
