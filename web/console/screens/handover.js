// Exports, the site's certificate, and a check of the kit.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { serverFile } from "../files.js";
import { card, form, kitInput } from "../ui.js";

/** @import { Screen, Status } from "../types.js" */

const formats = {
  csv: "CSV, for a spreadsheet",
  "csv-zip": "CSV, with each picture as a file",
  fhir: "FHIR R4",
  jsonl: "JSON Lines, exact",
  patients: "One row a patient",
};

/** @param {Status} status */
function exportsCard(status) {
  const partial = status.state === "rebuilding" || status.state === "gaps";
  const links = Object.entries(formats).map(([format, label]) => [
    serverFile(label, `export?format=${format}&partial=${partial}`),
    " ",
  ]);
  return card(
    "Export every record",
    partial && h("p", { class: "problem" }, "The history is not complete. An export made now is marked as partial."),
    h("p", {}, links),
  );
}

function kitCard() {
  const [kit, verdict] = [kitInput(), h("p", { class: "good", role: "status" })];
  async function check() {
    fill(verdict);
    await call("POST", "kit-checks", { kit: await kit.read() });
    fill(verdict, "That copy is sound, and it is this site's.");
  }
  return card(
    "Check a copy of the kit",
    h("p", {}, "Check both copies now and then. The server does not keep them."),
    form("Check it", check, kit.element),
    verdict,
    h("p", {}, h("a", { href: "#kit" }, "Change the kit"), " if a copy is stolen or lost."),
  );
}

/** @returns {Screen} */
export const handOver = () => ({
  live: (status) => h("div", {}, exportsCard(status)),
  after: [
    kitCard(),
    card(
      "For headquarters",
      h("p", {}, "This file has the site's state and its warnings, and nothing of any patient or carer."),
      h("a", { class: "button", download: "lifeboat-health.json", href: "/api/v1/health" }, "Save the file"),
    ),
    card(
      "The site's certificate",
      h("p", {}, "A phone or a computer that installs it trusts this server, and every replacement."),
      h("a", { class: "button", download: "lifeboat.crt", href: "/ca.crt" }, "Save the certificate"),
    ),
  ],
});
