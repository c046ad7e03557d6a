// Enrolling phones: the list, what was understood of it, the slips, and which phones are ready.
import { fill, h } from "../../common/dom.js";
import { answersQuery, questionList, showAgain } from "../answers.js";
import { call, Refusal } from "../api.js";
import { roleSelect } from "../roles.js";
import { drawSlip, languageChoice, madeHere, noteStates, remember } from "../slips.js";
import { card, careful, field, form, table } from "../ui.js";
import { count, some } from "../words.js";

/** @import { Answers, Question } from "../answers.js" */
/** @import { Slip } from "../slips.js" */
/** @import { Addresses, Link, ListedPhone, Screen, Status } from "../types.js" */

/** @typedef {Slip & {role: string}} UnusedSlip */

const invitations = async () =>
  /** @type {{slips: UnusedSlip[], states: Record<string, Slip["state"]>}} */ (await call("GET", "invitations"));

/**
 * Makes a slip for each phone that has no problem, and gives the others, with any that the server refused.
 * @param {ListedPhone[]} phones
 * @param {string} role For those that the list gives none.
 */
async function makeSlips(phones, role) {
  const left = [];
  let silence = "";
  for (const phone of phones) {
    const { name, ward } = phone;
    let problem = phone.problem ?? silence;
    try {
      if (!problem) {
        const { id, ...join } = /** @type {Link & {id: string}} */ (
          await call("POST", "invitations", { name, ward, role: phone.role ?? role })
        );
        remember({ name, ward, id, join, state: "unused" });
      }
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      problem = error.message;
      if (error.status === 0) silence = problem; // each further try would take as long to fail
    }
    if (problem) left.push({ ...phone, problem });
  }
  return left;
}

/** @param {ListedPhone[]} phones */
const phoneTable = (phones) =>
  table(
    ["Line", "Name", "Ward", ""],
    phones.map(({ line, name, ward, role, problem }) => [
      line,
      h("bdi", {}, name),
      ward || h("span", { class: "quiet" }, "Every ward"),
      problem ? h("span", { class: "bad" }, problem) : role && `Role: ${role}`,
    ]),
  );

/** Takes the list, and shows what was understood before any slip is made. */
function listCard() {
  const typed = h("textarea", { rows: 4, placeholder: "theatre tablet, 1\nred 1-30, 2" });
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt", onchange: () => fill(understood) });
  const role = roleSelect("carer");
  const understood = h("div");
  typed.addEventListener("input", () => {
    file.value = ""; // whichever was used last counts
    fill(understood);
  });
  function read() {
    fill(understood);
    return preview({});
  }
  /** @param {Answers} answers */
  async function preview(answers) {
    const list = await call(
      "POST",
      `enrolment-lists?${answersQuery(answers)}`,
      file.files?.[0] ?? new Blob([typed.value]),
    );
    const { phones, notes, questions } =
      /** @type {{phones: ListedPhone[], notes: string[], questions: Question[]}} */ (list);
    const unused = new Set((await invitations()).slips.map(({ name }) => name));
    const again = phones.filter(({ name }) => unused.has(name)).map(({ name }) => name);
    if (again.length > 0) notes.push(`The earlier slips of these will stop working: ${some(again)}.`);
    const sound = phones.filter((phone) => !phone.problem).length;
    async function make() {
      const left = await makeSlips(phones, role.value);
      fill(understood, left.length > 0 && [h("h2", {}, "No slip was made for these"), phoneTable(left)]);
    }
    fill(
      understood,
      h("h2", {}, "Is this right?"),
      notes.map((note) => h("p", { class: "warn" }, note)),
      questionList(questions, (id, choice) => showAgain(understood, () => preview({ ...answers, [id]: choice }))),
      phoneTable(phones),
      sound > 0 && form(`Make ${count(sound, "slip")}`, make),
    );
  }
  return card(
    "Enrol phones",
    h("p", {}, "Keep three enrolled phones open nearby while others join. A slip lets its holder read the records."),
    form(
      "Read the list",
      read,
      field(
        'One phone to a line: its name, a comma, its ward. "red 1-30" is thirty phones. Or paste from a spreadsheet.',
        typed,
      ),
      field("Or choose a CSV file", file),
      field("What these phones may do", role),
    ),
    understood,
  );
}

function readyCard() {
  const made = madeHere().filter(({ state }) => state);
  /** @param {Slip["state"]} wanted */
  const named = (wanted) => made.filter(({ state }) => state === wanted).map(({ name }) => name);
  const [ready, joining] = [named("joined"), named("joining")];
  const advice =
    "Have three enrolled phones open the app, and press Join again. Failing that, write it off and make a new slip.";
  return (
    made.length > 0 &&
    card(
      `${ready.length} of ${made.length} ready`,
      h("p", {}, ready.join(", ")),
      joining.length > 0 && h("p", { class: "warn" }, `Not let in yet: ${joining.join(", ")}. ${advice}`),
    )
  );
}

/** @param {UnusedSlip[]} unused */
function unusedCard(unused) {
  const printable = new Set(madeHere().flatMap(({ name, join }) => (join ? [name] : [])));
  const rows = unused.map(({ name, ward, role }) => [
    h("bdi", {}, name),
    ward,
    [
      !printable.has(name) &&
        careful("Make again", `Make a new slip for ${name}? The old one stops working.`, async () => {
          const [refused] = await makeSlips([{ line: 0, name, ward }], role);
          if (refused) throw new Error(refused.problem);
        }),
      careful("Cancel", `Stop the slip for ${name} from working?`, () => call("POST", "cancellations", { name })),
    ],
  ]);
  return (
    rows.length > 0 &&
    card(
      count(rows.length, "unused slip"),
      table(["Name", "Ward", ""], rows),
      printable.size > 0 && h("button", { class: "primary", onclick: () => print() }, "Print the slips"),
    )
  );
}

/**
 * @param {Addresses} addresses
 * @returns {Screen}
 */
export function enrol(addresses) {
  const languages = languageChoice();
  /** @param {Status} status */
  async function live(status) {
    await languages.follow();
    const made = madeHere(); // before asking, so that a slip made meanwhile is not taken for a dead one
    const { slips: unused, states } = await invitations();
    noteStates(made, states);
    return h(
      "div",
      {},
      h("div", { class: "screen-only" }, readyCard(), unusedCard(unused)),
      h(
        "div",
        {},
        madeHere().map((slip) => drawSlip(slip, addresses, status.site)),
      ),
    );
  }
  return {
    before: h("div", { class: "screen-only" }, listCard(), field("Language of the slips", languages.element)),
    live,
  };
}
