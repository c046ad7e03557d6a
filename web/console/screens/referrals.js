// Sending one patient's record to another site, and taking one in.
import { fill, h } from "../../common/dom.js";
import { saveFile } from "../../common/save.js";
import { call, longPatience } from "../api.js";
import { card, field, form } from "../ui.js";
import { count } from "../words.js";

/** @typedef {{wristband: string, name: string, made: number, complete: boolean}} Cover */
/** @typedef {Cover & {text: string, file: string, code: string}} Made */
/** @typedef {{cover: Cover, text: string, offers: string[], patient: string, notice?: string, records: number, new: number, unsafe: number}} Admitted */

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

/** @returns {HTMLElement} */
export function admitCard() {
  const answer = h("div", { role: "status" });
  const oninput = () => fill(answer);
  const file = h("input", { type: "file", required: true, oninput });
  const code = h("input", { required: true, pattern: "[ -~]+", oninput });
  const ward = h("input");
  /** @param {boolean} dryRun */
  const send = async (dryRun) => {
    const query = new URLSearchParams({ dry_run: String(dryRun), ward: ward.value.trim() });
    const headers = { "Referral-Code": code.value };
    return /** @type {Admitted} */ (await call("POST", `admissions?${query}`, file.files?.[0], longPatience, headers));
  };
  const takeIn = async () => {
    const admitted = await send(false);
    fill(
      answer,
      described(admitted),
      h("p", {}, `Taken in: ${count(admitted.new, "record")}. Here already: ${admitted.records - admitted.new}.`),
      admitted.unsafe > 0 && h("p", { class: "warn" }, "Keep the file and its code: it is not yet on three phones."),
    );
  };
  const preview = async () => {
    fill(answer);
    fill(answer, described(await send(true)), form("Take the patient in", takeIn));
  };
  const fields = [field("Referral file", file), field("Its code", code), field("Ward that receives the patient", ward)];
  return card("Take in a referral", form("Open the referral", preview, fields), answer);
}
