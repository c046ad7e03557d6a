// Packing every patient in care for an evacuation, and reading such a pack.
import { fill, h } from "../../common/dom.js";
import { call, longPatience } from "../api.js";
import { serverFile } from "../files.js";
import { card, field, form, table } from "../ui.js";
import { count, moment, zoneNote } from "../words.js";

/**
 * @typedef {object} Evacuee
 * @property {string} key
 * @property {string} name
 * @property {string} ward
 * @property {string} [bed]
 * @property {string[]} allergies
 * @property {string} [file]
 * @property {string} [problem]
 * @property {boolean} complete
 * @property {boolean} [may_have_left]
 */
/** @typedef {{id: string, site: string, made: string, code: string, warning?: string, patients: Evacuee[], left_out?: Evacuee[]}} Pack */

/** @param {Evacuee} patient */
const fileOf = ({ file, problem, complete, may_have_left }) =>
  problem
    ? h("span", { class: "problem" }, `Not packed: ${problem}`)
    : [
        file,
        may_have_left && h("span", { class: "warn" }, " discharged, and may be back"),
        !complete && h("span", { class: "warn" }, " may be incomplete"),
      ];

/**
 * The code is left off the printed list, since that travels with the file.
 * @param {Pack} pack
 */
function packed({ id, site, made, code, warning, patients, left_out = [] }) {
  const left = patients.filter((patient) => patient.problem).length;
  const rows = [...patients, ...left_out].map((patient) => [
    h("bdi", {}, patient.key),
    h("bdi", {}, patient.name),
    patient.ward,
    patient.bed,
    patient.allergies.join(", ") || "None recorded",
    fileOf(patient),
  ]);
  return [
    h(
      "section",
      { class: "card screen-only" },
      h("h2", { role: "status" }, `${count(patients.length - left, "patient")} packed`),
      h("p", {}, "Give the code by another way than the file, such as by radio: ", h("code", {}, code)),
      h(
        "p",
        { class: "buttons" },
        serverFile("Save the pack", `evacuations/${id}`),
        h("button", { onclick: () => print() }, "Print the list"),
      ),
    ),
    h(
      "section",
      { class: "card proof" },
      h("h1", {}, `Evacuation from ${site}`),
      h("p", {}, `${count(patients.length, "patient")} in care on ${moment(made)}. ${zoneNote()}`),
      warning && h("p", { class: "warn" }, warning),
      left > 0 && h("p", { class: "problem" }, `Not in the pack: ${left}. Send their records on paper.`),
      left_out.length > 0 &&
        h("p", { class: "problem" }, `Others who may be in care, and are not in this pack: ${left_out.length}.`),
      table(["Wristband", "Name", "Ward", "Bed", "Allergies", "File"], rows),
    ),
  ];
}

/** @returns {import("../types.js").Screen} */
export function evacuation() {
  const labels = { to: "Where to", contact: "Who to ask about them, and how", ward: "Only this ward (empty for all)" };
  const inputs = Object.entries(labels).map(([name, label]) => ({ label, input: h("input", { name }) }));
  const answer = h("div");
  async function pack() {
    fill(answer);
    const request = Object.fromEntries(inputs.map(({ input }) => [input.name, input.value.trim()]));
    fill(answer, packed(/** @type {Pack} */ (await call("POST", "evacuations", request, longPatience))));
  }
  const asking = card(
    "Evacuation",
    h("p", {}, "This makes one encrypted file with each patient's referral. It discharges nobody."),
    form(
      "Pack every patient in care",
      pack,
      inputs.map(({ label, input }) => field(label, input)),
    ),
  );
  asking.classList.add("screen-only");
  return { before: [asking, answer], live: () => h("div"), onMirror: true };
}

/**
 * Gives the referrals in a pack as the server made it, or nothing for any other file. They are stored one after another,
 * each behind a zip header.
 * @param {Blob} pack
 */
export async function referralsIn(pack) {
  const [headerBytes, signature] = [30, 0x04034b50];
  const files = [];
  for (let at = 0; at + headerBytes <= pack.size;) {
    const header = new DataView(await pack.slice(at, at + headerBytes).arrayBuffer());
    if (header.getUint32(0, true) !== signature) break;
    const [compressed, size] = [header.getUint16(8, true) !== 0, header.getUint32(18, true)];
    if (compressed || size === 0)
      throw new Error("That zip file is not a pack as it was saved. Unzip it, and choose one file.");
    const nameEnd = at + headerBytes + header.getUint16(26, true);
    const start = nameEnd + header.getUint16(28, true);
    files.push({ name: await pack.slice(at + headerBytes, nameEnd).text(), file: pack.slice(start, start + size) });
    at = start + size;
    if (at + headerBytes > pack.size) throw new Error("That pack was cut short. Get it again.");
  }
  return files;
}
