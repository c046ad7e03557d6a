// Sending one patient's record to another site, and taking one in.
import { fill, h } from "../../common/dom.js";
import { saveFile } from "../../common/save.js";
import { call, longPatience } from "../api.js";
import { card, field, form } from "../ui.js";
import { count } from "../words.js";
import { referralsIn } from "./evacuation.js";

/** @typedef {{wristband: string, name: string, from: string, made: number, complete: boolean}} Cover */
/** @typedef {Cover & {text: string, file: string, code: string}} Made */
/** @typedef {{wristband: string, name: string, alias?: string, sex?: string, age?: string, born?: string, blood_group?: string, complaint?: string}} Person */
/** @typedef {{cover: Cover, text: string, offers: string[], patient: string, notice?: string, records: number, new: number, unsafe: number, referred: Person, questions: Person[]}} Admitted */

const letterLabels = {
  patient: "Wristband of the patient to refer",
  to: "Where to",
  reason: "Reason for the referral",
  transport: "Needs on the way",
  contact: "Contact here",
  contact_there: "Contact there",
  sender: "Sent by",
};

/** @returns {HTMLElement} */
export function referCard() {
  const inputs = Object.entries(letterLabels).map(([name, label]) => ({
    label,
    input: h("input", { name, required: name === "patient" }),
  }));
  const answer = h("div", { role: "status" });
  const make = async () => {
    fill(answer);
    const request = Object.fromEntries(inputs.map(({ input }) => [input.name, input.value.trim()]));
    const made = /** @type {Made} */ (await call("POST", "referrals", request, longPatience));
    fill(
      answer,
      h("h2", {}, h("bdi", {}, made.name), ` (${made.wristband})`),
      h("p", { class: !made.complete && "warn" }, `${made.text}.`),
      h("button", { onclick: () => saveFile(`lifeboat-${made.made}.referral`, made.file) }, "Save the referral"),
      h("p", {}, "Give its code by another way than the file, such as by radio: ", h("code", {}, made.code)),
    );
  };
  const fields = inputs.map(({ label, input }) => field(label, input));
  const advice = h("p", {}, "What is left blank is taken from the referral that staff recorded in the app.");
  return card("Refer a patient", advice, form("Make the referral", make, fields), answer);
}

/** @param {Admitted} admitted */
const described = ({ cover, text, offers, patient, notice }) => [
  h("h2", {}, h("bdi", {}, cover.name), ` (${patient})`),
  h("p", { class: !cover.complete && "warn" }, `${text}.`),
  notice && h("p", { class: "warn" }, notice),
  ...offers.map((order) => h("p", {}, `Order offered, to continue from the chart in the app: ${order}`)),
];

/** @param {Person} person */
const inWords = ({ wristband, name, alias, sex, age, born, blood_group, complaint }) =>
  [wristband, name || alias, sex, age && `age ${age}`, born && `born ${born}`, blood_group, complaint]
    .filter(Boolean)
    .join(", ");

/**
 * Asks whether a chart here is the referred patient's. Each choice's value is an answer as the API takes it.
 * @param {Person} chart
 */
function whose(chart) {
  const labels = { same: "One patient", different: "Two people", cannot_tell: "Cannot tell" };
  const choices = Object.entries(labels).map(([answer, label]) =>
    h("option", { value: `${chart.wristband}=${answer}` }, label),
  );
  return h("select", { required: true }, h("option"), choices);
}

/** @returns {HTMLElement} */
export function admitCard() {
  const answer = h("div", { role: "status" });
  const oninput = () => fill(answer);
  const file = h("input", { type: "file", required: true, oninput });
  const code = h("input", { required: true, pattern: "[ -~]+", oninput });
  const ward = h("input");
  /**
   * @param {boolean} dryRun
   * @param {string[]} answers
   * @param {Blob} [one] By default, the file that was chosen.
   */
  const send = async (dryRun, answers, one = file.files?.[0]) => {
    const query = new URLSearchParams({ dry_run: String(dryRun), ward: ward.value.trim() });
    for (const given of answers) query.append("answer", given);
    const headers = { "Referral-Code": code.value };
    return /** @type {Admitted} */ (await call("POST", `admissions?${query}`, one, longPatience, headers));
  };
  /** @param {string[]} answers */
  const takeIn = async (answers) => {
    const admitted = await send(false, answers);
    fill(
      answer,
      described(admitted),
      h("p", {}, `Taken in: ${count(admitted.new, "record")}. Here already: ${admitted.records - admitted.new}.`),
      admitted.unsafe > 0 && h("p", { class: "warn" }, "Keep the file and its code: it is not yet on three phones."),
    );
  };
  /**
   * Nobody is asked about each of a pack's patients. One who may be here already is taken in apart, with an alert.
   * @param {{name: string, file: Blob}[]} pack
   */
  const takeAllIn = async (pack) => {
    const [heading, lines] = [h("h2"), h("div")];
    fill(answer, heading, lines);
    let taken = 0;
    for (const { name, file: one } of pack) {
      try {
        const { cover, patient, notice, questions, unsafe } = await send(false, [], one);
        const remarks = [
          notice,
          questions.length > 0 && "Another chart here may be this patient's: check, and merge the two in the app.",
          unsafe > 0 && "Keep the pack and its code: this is not yet on three phones.",
        ].filter(Boolean);
        lines.append(
          h(
            "p",
            { class: remarks.length > 0 && "warn" },
            h("bdi", {}, cover.name),
            ` (${patient}) ${remarks.join(" ")}`,
          ),
        );
        taken++;
      } catch (error) {
        lines.append(h("p", { class: "problem" }, `${name} was not taken in: ${/** @type {Error} */ (error).message}`));
      }
      fill(heading, `Taken in: ${taken} of ${count(pack.length, "patient")}`);
    }
  };
  const preview = async () => {
    fill(answer);
    const pack = await referralsIn(file.files?.[0] ?? new Blob());
    if (pack[0]) {
      const { cover } = await send(true, [], pack[0].file);
      const about = h("p", {}, `This pack is from ${cover.from}, and has ${count(pack.length, "patient")}.`);
      return fill(
        answer,
        about,
        form("Take them all in", () => takeAllIn(pack)),
      );
    }
    const planned = await send(true, []);
    const asked = planned.questions.map((chart) => ({ chart, select: whose(chart) }));
    const questions = asked.map(({ chart, select }) =>
      field(
        `The file is of ${inWords(planned.referred)}. A chart here is of ${inWords(chart)}. Are these one patient?`,
        select,
      ),
    );
    const answers = () => asked.map(({ select }) => select.value);
    fill(
      answer,
      described(planned),
      form("Take the patient in", () => takeIn(answers()), questions),
    );
  };
  const fields = [field("Referral file", file), field("Its code", code), field("Ward that receives the patient", ward)];
  return card("Take in a referral", form("Open the referral", preview, fields), answer);
}
