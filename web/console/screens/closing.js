// Closes the mission: the files that are handed over, the archive's check, and the phones' erasing.
import { fill, h } from "../../common/dom.js";
import { call, upload } from "../api.js";
import { serverFile } from "../files.js";
import { card, download, field, form, kitInput, refresh, table } from "../ui.js";
import { count, lastContact, moment, some } from "../words.js";

/** @import { Phone, Screen, Status } from "../types.js" */

/**
 * @typedef {object} Closing
 * @property {{at: string, entries: number, checkpoint?: string}} [checked]
 * @property {number} unarchived
 * @property {number} unsaved_pieces
 */

const files = {
  archive: ["Signed archive", "Every record, exactly as written. This is the one that must be kept."],
  patients: ["List of patients", "One row for each patient, for a spreadsheet."],
  "fhir-zip": ["FHIR files", "One file for each type of resource, for another records system."],
  "jsonl&reason=the+end+of+the+mission": [
    "Records with restricted notes opened",
    "In the other files, only the kit opens those notes. Saving this one is logged.",
  ],
};

/** @param {Status} status */
const incomplete = ({ state }) => state === "rebuilding" || state === "gaps";

/** @param {Status} status */
function gatherCard(status) {
  const away = status.phones.filter((phone) => !phone.online && !phone.revoked && !phone.written_off);
  const doubts = [
    away.length > 0 &&
      `${count(away.length, "phone")} not connected, which may have more records: ${some(away.map((p) => p.name))}.`,
    status.for_review > 0 && `${count(status.for_review, "record")} held for review will not be in the archive.`,
    ...status.except.map((exception) => `Except: ${exception}.`),
  ].filter(Boolean);
  return card(
    "1. Gather the records",
    h("p", {}, "Finish all writing, and open the app on every phone."),
    incomplete(status)
      ? h("p", { class: "problem" }, "Records are missing, or still coming in. See the overview.")
      : h("p", { class: doubts.length === 0 && "good" }, `The server has ${count(status.events, "record")}.`),
    doubts.map((doubt) => h("p", { class: "warn" }, doubt)),
  );
}

/**
 * The server refuses an export while records are awaited, and a link would save that refusal as a file.
 * @param {Status} status
 */
const saveCard = (status) =>
  card(
    "2. Save the files",
    h(
      "p",
      {},
      "Put them on the disk that will be handed over, and on a second one. They name patients, and are not encrypted.",
    ),
    incomplete(status)
      ? h(
          "p",
          { class: "problem" },
          "Not until the missing records are back, or ",
          h("a", { href: "#missing" }, "written off"),
          ".",
        )
      : Object.entries(files).map(([format, [label = "", use]]) =>
          h("p", {}, serverFile(label, `export?format=${format}`), " ", use),
        ),
  );

/** @param {HTMLElement} verdict */
function checkCard(verdict) {
  const file = h("input", { type: "file", required: true });
  const progress = h("progress", { max: 1, value: 0, hidden: true, "aria-label": "How much has been read" });
  async function check() {
    progress.value = 0;
    progress.hidden = false;
    const reading = upload("archive-checks", file.files?.[0] ?? new Blob(), (part) => (progress.value = part));
    await reading.finally(() => (progress.hidden = true));
  }
  return card(
    "3. Read the archive back",
    h(
      "p",
      {},
      "Unplug that disk, plug it in again, and choose the archive on it. The server compares every record with its own.",
    ),
    form("Check the archive", check, field("Archive file", file), progress),
    verdict,
  );
}

/** @param {Closing} closing */
function verdictOf({ checked, unarchived }) {
  if (!checked) return [];
  if (unarchived > 0)
    return [
      h("p", { class: "problem" }, `${count(unarchived, "record")} came in after that archive. Save the files again.`),
    ];
  return [
    h("p", { class: "good" }, `The archive has every record. It was checked on ${moment(checked.at)}.`),
    checked.checkpoint &&
      h(
        "p",
        {},
        download("Save the checkpoint", "checkpoint.txt", checked.checkpoint),
        " Hand it over too, and keep a copy. With it, anyone can check the archive.",
      ),
  ];
}

/** @param {HTMLFieldSetElement} lock */
function eraseCard(lock) {
  const kit = kitInput();
  async function erase() {
    const text = await kit.read();
    if (confirm("Have every phone erase its records? They will take no more. This cannot be undone."))
      await call("POST", "closing", { kit: text });
  }
  fill(lock, form("Erase the phones", erase, kit.element));
  return card(
    "4. Erase the phones",
    h(
      "p",
      {},
      "This needs a checked archive, and the kit. A phone erases itself only if the archive has all that it has.",
    ),
    h(
      "p",
      { class: "quiet" },
      "The server, a spare and a USB copy keep their records. Keep them until the archive has arrived.",
    ),
    lock,
  );
}

function piecesCard() {
  const file = h("input", { type: "file", required: true });
  async function check() {
    const answer = await upload("piece-checks", file.files?.[0] ?? new Blob(), () => {});
    const left = /** @type {{unsaved_pieces: number}} */ (answer).unsaved_pieces;
    if (left > 0) throw new Error(`${count(left, "piece")} came in after that file. Save the pieces again.`);
  }
  return card(
    "5. Save the pieces",
    h(
      "p",
      {},
      "Some phones have pieces of the records that are missing. A phone that was thought lost may yet complete them. Save them beside the archive, and read the file back.",
    ),
    h("p", {}, serverFile("Save the pieces", "pieces")),
    form("Check the pieces", check, field("File of pieces", file)),
  );
}

/**
 * @param {Phone} phone
 * @param {Closing} closing
 * @param {number} missing
 */
function erasing(phone, { unarchived, unsaved_pieces: pieces }, missing) {
  if (phone.retired) return h("span", { class: "good" }, "Erased");
  if (phone.revoked) return h("span", { class: "bad" }, "Revoked, and not known to be erased");
  if (!phone.retiring) return h("span", { class: "warn" }, "Not erased: revoke it, and open the app on it");
  if (!phone.online) return h("span", { class: "warn" }, "Not erased: open the app on it");
  let why = "if this lasts, look in its inbox";
  if (missing > 0) why = "it may have parts of the records that were written off";
  if (pieces > 0) why = "save the pieces, above";
  if (unarchived > 0) why = "some records are not in the archive";
  return h("span", { class: "warn" }, `Not erased yet: ${why}`);
}

/**
 * @param {Status} status
 * @param {Closing} closing
 */
function phonesCard({ phones, missing }, closing) {
  const sorted = phones.toSorted(
    (a, b) => +a.retired - +b.retired || a.name.localeCompare(b.name, "en", { numeric: true }),
  );
  const rows = sorted.map((p) => [p.name, erasing(p, closing, missing), p.online ? "Now" : lastContact(p)]);
  return card(
    `${phones.filter((phone) => phone.retired).length} of ${count(phones.length, "phone")} erased`,
    closing.unarchived > 0 &&
      h(
        "p",
        { class: "problem" },
        `${count(closing.unarchived, "record")} came in after the close. Do steps 2 to 4 again.`,
      ),
    table(["Phone", "State", "Last contact"], rows),
  );
}

/** @returns {Screen} */
export function closeMission() {
  const verdict = h("div", { role: "status" });
  const lock = h("fieldset", { class: "plain", disabled: true });
  const pieces = h("div", { hidden: true }, piecesCard());
  const phones = h("div");
  let shown = "";
  /** @param {Status} status */
  async function live(status) {
    const closing = /** @type {Closing} */ (await call("GET", "closing"));
    if (JSON.stringify(closing) !== shown) fill(verdict, verdictOf(closing));
    shown = JSON.stringify(closing);
    lock.disabled = !closing.checked || closing.unarchived > 0 || incomplete(status);
    pieces.hidden = closing.unsaved_pieces === 0;
    refresh(phones, h("div", {}, status.closed && phonesCard(status, closing)));
    return h("div", {}, gatherCard(status), saveCard(status));
  }
  return { live, after: [checkCard(verdict), eraseCard(lock), pieces, phones] };
}
