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
 * @param {Set<string>} chosen
 */
function carerPicker(chosen) {
  const list = h("div", { class: "grid" });
  const search = h("input", { name: "search", dir: "auto", oninput: draw });
  const everyone = call("carers");
  /** @param {string} name */
  function toggle(name) {
    if (!chosen.delete(name)) chosen.add(name);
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
  void draw();
  return h("section", {}, h("h2", {}, t("roles.who_may_open")), h("label", {}, t("roles.find_carer"), search), list);
}

/** The note's field. A lock or a change of carer takes its text off the screen, until whoever typed it is back. */
function privateText() {
  const label = prose("text", t("chart.note"), { required: true, rows: 6 });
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
  /** @type {Set<string>} */
  const chosen = new Set();
  return chartForm(chart, {
    title: t("roles.restricted_note"),
    kind: "restricted_note",
    fields: [h("p", {}, t("roles.restricted_why")), privateText(), carerPicker(chosen)],
    prepare: (body) => ({ body: { ...body, search: undefined, for: [...chosen] } }),
  });
}

/**
 * Shows a restricted note in a dialog, which the lock closes. Its text is kept nowhere else.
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
  const dialog = h("dialog", {}, h("h2", {}, t("roles.restricted_note")), content);
  dialog.append(button(t("roles.close"), () => dialog.close(), "wide"));
  await Promise.all([showDialog(dialog), attempt()]);
}
