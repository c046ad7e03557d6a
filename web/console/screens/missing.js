// All that is missing: which patients, in which beds, and which phones to go and find.
import { h } from "../../common/dom.js";
import { call } from "../api.js";
import { serverFile } from "../files.js";
import { sparingly } from "../sparingly.js";
import { card, careful, table } from "../ui.js";
import { count, moment, number, zoneNote } from "../words.js";
import { promise } from "./gaps.js";
import { receiveCard } from "./receive.js";

/** @import { Lacking, Screen, Status } from "../types.js" */

const rowsAtATime = 500;

/** Makes the function that fetches the list, which can take the server seconds. */
export function missingList() {
  const ask = sparingly("missing", 120_000);
  return async (/** @type {Status} */ status) => /** @type {Lacking} */ (await ask(status));
}

/** @param {Lacking["charts"][number]} chart */
const latest = ({ latest: hole }) =>
  hole ? `${hole.kind.replaceAll("_", " ")} by ${hole.author}, ${moment(hole.time)}` : "Not known";

/** @param {Lacking["charts"]} charts */
export const inCareTable = (charts) => [
  table(
    ["Wristband", "Name", "Ward", "Bed", "Records missing", "The latest"],
    charts.map((c) => {
      const place = c.place_unsure ? [`${c.ward ?? ""}?`, c.bed && `${c.bed}?`] : [c.ward, c.bed];
      return [c.key, c.name || "Not known", ...place, number(c.missing), latest(c)];
    }),
  ),
  charts.some((c) => c.place_unsure) &&
    h(
      "p",
      { class: "quiet" },
      "A ? marks a guess: a missing record may place that patient elsewhere, or discharge them.",
    ),
];

/** @param {Lacking["charts"]} charts */
const othersTable = (charts) =>
  table(
    ["Chart", "Name", "Records missing", "The latest"],
    charts.map((c) => [
      c.type === "patient" ? c.key : `${c.type.replaceAll("_", " ")} ${c.key}`,
      c.name,
      number(c.missing),
      latest(c),
    ]),
  );

/** @param {Lacking["phones"][number]} phone */
function lastSeen({ last_contact: contact = "", last_record: record = "" }) {
  const later = contact > record ? contact : record;
  return later ? moment(later) : "Not known";
}

/** @param {Lacking["phones"]} phones */
export const phonesTable = (phones) =>
  table(
    ["Phone", "Ward", "Last carer", "Last contact or record", "Would complete"],
    phones.map((phone) => [phone.name, phone.ward, phone.last_carer || "Not known", lastSeen(phone), promise(phone)]),
  );

/**
 * @param {string} label
 * @param {string} format
 */
const save = (label, format) => serverFile(label, `missing?format=${format}`);

/** @param {number} unproved */
export const unprovedWords = (unproved) =>
  `Whose ${number(unproved)} of the records are rests on the word of a server that has since been revoked, so any chart may lack those.`;

/** @param {Lacking} list */
function writeOffCard({ standing: { state, missing, except } }) {
  const question = `Stop waiting for the ${count(missing, "record")} that are missing now? They stay listed, and are fetched if they turn up.`;
  const writtenOff = except.some((exception) => /^\d+ missing entries, written off$/.test(exception));
  return (
    (state === "gaps" || writtenOff) &&
    card(
      "If the phones are gone for good",
      h("p", {}, "Save the list above first, and tell each ward."),
      state === "gaps" && careful("Write them off", question, () => call("POST", "write-offs", { gaps: true })),
      writtenOff &&
        careful("Undo the write-off", "Wait for these records again?", () =>
          call("POST", "write-offs", { gaps: true, undo: true }),
        ),
    )
  );
}

/** @returns {Screen} */
export function missingScreen() {
  const fetchList = missingList();
  let shown = rowsAtATime;
  /** @param {Lacking["charts"]} charts */
  const firstOf = (charts) => [
    othersTable(charts.slice(0, shown)),
    charts.length > shown &&
      h("button", { onclick: () => (shown *= 4) }, `Show more (${number(charts.length - shown)} left)`),
  ];
  /** @param {Status} status */
  async function live(status) {
    const list = await fetchList(status);
    const inCare = list.charts.filter((chart) => chart.in_care);
    const unknown = list.charts.filter((chart) => chart.care_unknown);
    const others = list.charts.filter((chart) => !chart.in_care && !chart.care_unknown);
    const { missing, state } = list.standing;
    const lacked = Math.max(missing, list.named.length);
    return h(
      "div",
      {},
      card(
        lacked > 0 ? `${count(lacked, "record")} missing` : "Nothing is known to be missing",
        state === "rebuilding" && h("p", { class: "warn" }, "The rebuild is not over, so more may come."),
        list.uncounted > 0 &&
          h(
            "p",
            { class: "problem" },
            `Nothing says whose ${number(list.uncounted)} of them are. Any chart may lack those, listed here or not.`,
          ),
        list.unproved > 0 && h("p", { class: "warn" }, unprovedWords(list.unproved)),
        h("p", { class: "quiet" }, zoneNote()),
        h("p", {}, save("Save the charts", "charts"), " ", save("Save the phones", "phones")),
      ),
      inCare.length > 0 && card(`Patients in care: ${number(inCare.length)}`, inCareTable(inCare)),
      unknown.length > 0 &&
        card(
          `Patients who may be in care: ${number(unknown.length)}`,
          h("p", { class: "quiet" }, "Too little is back to tell. Look for these wristbands on the wards."),
          firstOf(unknown),
        ),
      list.named.length > 0 && namedCard(list.named),
      list.phones.length > 0 && card("Phones to go and find", phonesTable(list.phones)),
      others.length > 0 &&
        card(
          `Other charts: ${number(others.length)}`,
          h("p", { class: "quiet" }, "Patients who have left, going by the records that are here, and blood."),
          firstOf(others),
        ),
      writeOffCard(list),
    );
  }
  return { before: h("h1", {}, "What is missing"), live, after: receiveCard() };
}

/** @param {Lacking["named"]} gaps */
function namedCard(gaps) {
  return card(
    `Records that have not arrived: ${number(gaps.length)}`,
    h("p", { class: "quiet" }, "Other records name or follow these. Ask their authors what they wrote."),
    table(
      ["Chart", "Written by", "Id", ""],
      gaps.map((gap) => [gap.key || "Any chart", gap.author, gap.id, gap.written_off ? "Written off" : ""]),
    ),
  );
}
