// Writing and opening a restricted note. The engine encrypts it, decides who needs a reason, and logs each opening.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { carer, followUser } from "../carer.js";
import { call } from "../engine.js";
import { button, showDialog } from "../parts.js";
import { reason } from "../words.js";
import { prose } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Chart, Line } from "../types.js" */

/** A site can have thousands of carers, so only this many are offered until more of a name is typed. */
const offered = 8;

/**
 * Lets the author pick carers by name.
 * @returns {{ element: Element, readers: () => Promise<string[]> }}
 */
function carerPicker() {
  /** @type {Set<string>} */
  const chosen = new Set();
  const list = h("div", { class: "grid" });
  const search = h("input", { name: "search", dir: "auto", oninput: draw });
  const everyone = call("carers");
  /** @param {string} name */
  function toggle(name) {
    if (!chosen.delete(name)) chosen.add(name);
    search.value = "";
    return draw();
  }
  /** @param {string} name */
  function option(name) {
    const pressed = chosen.has(name);
    return h(
      "button",
      { type: "button", class: pressed && "primary", "aria-pressed": String(pressed), onclick: () => toggle(name) },
      name,
    );
  }
  async function draw() {
    const matches = (await everyone).filter((name) => name.toLowerCase().includes(search.value.trim().toLowerCase()));
    fill(list, [...new Set([...matches.slice(0, offered), ...chosen])].map(option));
  }
  /** A name that is typed in full counts as pressed. Part of one might be the wrong person's. */
  async function readers() {
    if (search.value.trim() === "") return [...chosen];
    const name = await call("findCarer", search.value);
    if (!(await everyone).includes(name)) throw new Error(t("roles.press_carer", { name }));
    return [...new Set([...chosen, name])];
  }
  void draw();
  const label = h("label", {}, t("roles.find_carer"), search);
  return { element: h("section", {}, h("h2", {}, t("roles.who_may_open")), label, list), readers };
}

/** The note's field. A lock or a change of carer takes its text off the screen, until whoever typed it is back. */
function privateText() {
  const label = prose("text", t("chart.note"), { required: true, rows: 6 });
  label.classList.add("restricted");
  /** @type {Map<string, Element>} */
  const fields = new Map();
  const blank = /** @type {Element} */ (label.lastElementChild).cloneNode();
  followUser((userKey) => {
    const own = fields.get(userKey) ?? /** @type {Element} */ (blank.cloneNode());
    fields.set(userKey, own);
    label.lastElementChild?.replaceWith(own);
  });
  return label;
}

/** @param {Chart} chart */
export function restrictedNoteForm(chart) {
  const picker = carerPicker();
  return chartForm(chart, {
    title: t("roles.restricted_note"),
    kind: "restricted_note",
    fields: [h("p", {}, t("roles.restricted_why")), privateText(), picker.element],
    prepare: async (body) => ({ body: { ...body, search: undefined, for: await picker.readers() } }),
  });
}

/**
 * Shows a restricted note in a dialog, which closes when its reader is no longer signed in. Its text is kept nowhere else.
 * @param {Line} line
 */
export async function openRestrictedNote({ id }) {
  await carer();
  const content = h("div");
  const why = h("input", { required: true, maxlength: 250, pattern: ".*\\p{L}.*", dir: "auto" });
  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    return attempt();
  }
  const question = [
    h("p", { class: "lacks caution" }, t("roles.reason_needed")),
    h("form", { onsubmit }, h("label", {}, t("roles.reason"), why), h("button", { class: "primary" }, t("roles.open"))),
  ];
  async function attempt() {
    try {
      const { body, needs_reason } = await call("openNote", { id, reason: why.value });
      fill(
        content,
        needs_reason
          ? question
          : h("p", { class: "note", dir: "auto" }, typeof body?.text === "string" ? body.text : JSON.stringify(body)),
      );
    } catch (error) {
      fill(content, h("p", { class: "problem" }, reason(error)));
    }
  }
  const dialog = h("dialog", { class: "restricted" }, h("h2", {}, t("roles.restricted_note")), content);
  dialog.append(button(t("roles.close"), () => dialog.close(), "wide"));
  await Promise.all([showDialog(dialog), attempt()]);
}
