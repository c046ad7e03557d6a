// Bringing in a list of patients: the list, what was understood of it, and what became of each row.
import { fill, h } from "../../common/dom.js";
import { answersQuery, menu, questionList, showAgain } from "../answers.js";
import { call, longPatience } from "../api.js";
import { card, field, form, table } from "../ui.js";
import { count } from "../words.js";

/** @import { Answers, Question } from "../answers.js" */

/**
 * @typedef {object} Row
 * @property {number} line
 * @property {string} wristband
 * @property {Record<string, string>} fields
 * @property {"new" | "imported" | "known" | "refused"} state
 * @property {string} [problem]
 */

/**
 * @typedef {object} List
 * @property {{heading: string, meaning: string}[]} columns
 * @property {string[]} notes
 * @property {Question[]} questions
 * @property {boolean} ambiguous_dates
 * @property {Row[]} patients
 * @property {number} unsafe
 */

/** @type {Record<string, string>} */
const meanings = {
  wristband: "Wristband",
  name: "Name",
  alias: "Alias",
  sex: "Sex",
  age: "Age",
  age_months: "Age in months",
  age_unit: "Unit of the age",
  born: "Date of birth",
  blood_group: "Blood group",
  allergies: "Allergies",
  complaint: "Complaint",
  triage: "Triage",
  ward: "Ward",
  bed: "Bed",
  arrived: "Arrived",
  outcome: "Whether they have left",
  status: "Status",
  pregnant: "Pregnant",
  note: "Note",
  text: "Text, kept under its heading",
  ignore: "Leave it out",
};

const states = { new: "New", imported: "Brought in", known: "Here already", refused: "Left out" };

/**
 * @param {Blob} text
 * @param {string} query
 */
const send = async (text, query) =>
  /** @type {List} */ (await call("POST", `patient-lists?${query}`, text, longPatience));

/**
 * @param {List} list
 * @param {Row["state"]} state
 */
const rowsThatAre = (list, state) => list.patients.filter((row) => row.state === state);

/**
 * @param {List} list
 * @param {(id: string, choice: string) => unknown} onAnswer
 */
const columnMenus = ({ columns }, onAnswer) =>
  h(
    "div",
    { class: "row" },
    columns.map(({ heading, meaning }, i) => {
      const labels = meaning ? meanings : { "": "Not known: kept as text", ...meanings };
      return field(
        `Column ${i + 1}: ${heading}`,
        menu(labels, meaning, (choice) => onAnswer(`column-${i + 1}`, choice)),
      );
    }),
  );

/** @param {Row[]} rows */
const refusedTable = (rows) =>
  rows.length > 0 && [
    h("h2", { class: "bad" }, `${count(rows.length, "row")} left out`),
    table(
      ["Line", "Wristband", "Why"],
      rows.map(({ line, wristband, problem }) => [line, h("bdi", {}, wristband), problem]),
    ),
  ];

/** @param {Row[]} rows */
function patientTable(rows) {
  const given = Object.keys(meanings).filter((meaning) => rows.some(({ fields }) => meaning in fields));
  const cells = rows.map(({ line, wristband, fields, state }) => [
    line,
    states[state],
    h("bdi", {}, wristband),
    ...given.map((meaning) => h("bdi", {}, fields[meaning])),
  ]);
  return (
    rows.length > 0 && [
      h("h2", {}, count(rows.length, "patient")),
      table(["Line", "", "Wristband", ...given.map((meaning) => meanings[meaning] ?? meaning)], cells),
    ]
  );
}

/** @param {List} list */
function outcome(list) {
  const unsafe = `${count(list.unsafe, "record")} of this list are on fewer than three phones, and so are not safe yet. Keep the list, and have three phones open the app.`;
  const text = `Brought in ${count(rowsThatAre(list, "imported").length, "patient")}.`;
  return [
    h("h2", { class: "good", role: "status" }, text),
    list.unsafe > 0 && h("p", { class: "problem" }, unsafe),
    refusedTable(rowsThatAre(list, "refused")),
  ];
}

/**
 * Shows what is understood of a list, and offers to write just that.
 * @param {HTMLElement} place
 * @param {Blob} text
 * @param {string} dates Their order, if the operator has stated it.
 * @param {Answers} answers
 */
async function preview(place, text, dates, answers) {
  const query = `dates=${dates}&${answersQuery(answers)}`;
  const list = await send(text, `dry_run&${query}`);
  const fresh = rowsThatAre(list, "new").length;
  const bringIn = async () => fill(place, ...outcome(await send(text, query)));
  const onAnswer = (/** @type {string} */ id, /** @type {string} */ choice) =>
    showAgain(place, () => preview(place, text, dates, { ...answers, [id]: choice }));
  fill(
    place,
    h("h2", {}, "Is this right?"),
    columnMenus(list, onAnswer),
    list.notes.map((note) => h("p", { class: "warn" }, note)),
    questionList(list.questions, onAnswer),
    refusedTable(rowsThatAre(list, "refused")),
    list.ambiguous_dates &&
      h(
        "div",
        { class: "row" },
        form("Dates have the day first", () => preview(place, text, "day-first", answers)),
        form("Dates have the month first", () => preview(place, text, "month-first", answers)),
      ),
    patientTable(list.patients.filter(({ state }) => state !== "refused")),
    fresh > 0 ? form(`Bring in ${count(fresh, "patient")}`, bringIn) : h("p", {}, "There is nobody new to bring in."),
  );
}

export function importCard() {
  const pasted = h("textarea", { rows: 4, placeholder: "Wristband, Name, Sex, Age, Ward, Bed, Allergies" });
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt", onchange: () => fill(understood) });
  const understood = h("div");
  pasted.addEventListener("input", () => {
    file.value = ""; // whichever was used last counts
    fill(understood);
  });
  async function read() {
    fill(understood);
    // A copy, so that what is written is what was shown, even if the file is saved again meanwhile.
    const saved = await file.files?.[0]?.arrayBuffer().catch(() => {
      throw new Error("The file has changed since it was chosen. Choose it again.");
    });
    await preview(understood, new Blob([saved ?? pasted.value]), "", {});
  }
  return card(
    "Bring in a list of patients",
    h("p", {}, "Nothing is written until you have seen how the list was understood. Nobody is brought in twice."),
    form(
      "Read the list",
      read,
      field("Paste cells from a spreadsheet, with their headings", pasted),
      field("Or choose a CSV file", file),
    ),
    understood,
  );
}
