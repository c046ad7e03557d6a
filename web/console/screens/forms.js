// The site's own forms: those in force, and how to make, change, load or withdraw one.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { serverFile } from "../files.js";
import { careful, field, form, table } from "../ui.js";
import { formEditor } from "./formeditor.js";
/** @import { Questionnaire } from "../../common/questionnaire.js" */

export function formsCard() {
  const list = h("div");
  const editor = h("div");
  const verdict = h("p", { class: "good", role: "status" });
  const file = h("input", { type: "file", required: true });
  /** @type {Questionnaire[]} */
  let forms = [];

  async function load() {
    const bundle = /** @type {{ entry: { resource: Questionnaire }[] }} */ (await call("GET", "forms"));
    forms = bundle.entry.map(({ resource }) => resource);
    fill(list, table(["Form", "Version", "On the phones", ""], forms.map(row)));
  }

  /** @param {object | undefined} body A form, or a file of them. */
  async function save(body) {
    fill(verdict);
    await call("POST", "forms", body);
    fill(verdict, "Saved. Each phone will have the change once it has connected.");
    await load();
  }

  /** @param {Questionnaire} [earlier] */
  function edit(earlier) {
    /** @param {Questionnaire} edited */
    async function finish(edited) {
      const namesake = forms.find(
        ({ id, title }) => id !== earlier?.id && title.toLowerCase() === edited.title.toLowerCase(),
      );
      if (namesake) throw new Error("Another form has that title. Change that one, or give this one another title.");
      await save({ id: `form-${crypto.randomUUID().slice(0, 8)}`, ...edited });
      fill(editor);
    }
    fill(verdict);
    fill(editor, formEditor(earlier, finish));
    editor.scrollIntoView();
  }

  /** @param {Questionnaire} one */
  function row(one) {
    const offered = one.status !== "retired";
    const turn = offered
      ? careful("Withdraw", `Take "${one.title}" off the phones? Its answers stay on their charts.`, () =>
          save({ ...one, status: "retired" }),
        )
      : careful("Offer again", `Put "${one.title}" back on the phones?`, () => save({ ...one, status: "active" }));
    const change = h("button", { type: "button", onclick: () => edit(one) }, "Change");
    return [one.title, one.version, offered ? "Offered" : "Withdrawn", h("span", {}, change, " ", turn)];
  }

  const ontoggle = () =>
    load().catch((/** @type {Error} */ error) => fill(list, h("p", { class: "problem" }, error.message)));
  return h(
    "details",
    { class: "card", id: "forms", ontoggle },
    h("summary", {}, "Make or change the site's forms"),
    h(
      "p",
      {},
      "Staff find these under Forms on each chart. A language model wrote those that come with Lifeboat, so have a " +
        "clinician check them. A change makes a new version, and earlier answers still read as they were given.",
    ),
    list,
    h(
      "p",
      {},
      h("button", { type: "button", onclick: () => edit() }, "Make a new form"),
      " ",
      serverFile("Save them all as a file", "forms"),
    ),
    editor,
    verdict,
    form("Load the forms", () => save(file.files?.[0]), field("A file of FHIR Questionnaires", file)),
  );
}
