// The pieces that every screen is made of.
import { fill, h, keepDetails } from "../common/dom.js";

/** @typedef {import("../common/dom.js").Child} Child */

/**
 * @param {string} title
 * @param {...Child} children
 */
export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), ...children);

/**
 * @param {string} label
 * @param {HTMLElement} input
 */
export const field = (label, input) => h("label", {}, h("span", {}, label), input);

/**
 * @param {readonly string[]} headings
 * @param {readonly (readonly Child[])[]} rows
 */
export function table(headings, rows) {
  const head = h(
    "tr",
    {},
    headings.map((text) => h("th", { scope: "col" }, text)),
  );
  const body = rows.map((cells) =>
    h(
      "tr",
      {},
      cells.map((cell, i) => h("td", { "data-heading": headings[i] }, cell)),
    ),
  );
  return h("table", { class: "list" }, h("thead", {}, head), h("tbody", {}, body));
}

/**
 * Makes a form that runs its action once at a time, and shows why it failed.
 * @param {string} button
 * @param {() => Promise<unknown>} action
 * @param {...Child} fields
 */
export function form(button, action, ...fields) {
  const problem = h("p", { class: "problem", role: "alert" });
  const submit = h("button", { class: "primary" }, button);
  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    submit.disabled = true;
    fill(problem);
    await action().catch((/** @type {Error} */ error) => fill(problem, error.message));
    submit.disabled = false;
  }
  return h("form", { onsubmit }, ...fields, problem, submit);
}

/**
 * Makes a button that asks before it acts.
 * @param {string} label
 * @param {string} question
 * @param {() => Promise<unknown>} action
 */
export function careful(label, question, action) {
  const onclick = () => confirm(question) && action().catch((/** @type {Error} */ error) => alert(error.message));
  return h("button", { type: "button", title: question, onclick }, label);
}

/**
 * Makes a link that saves text as a file.
 * @param {string} label
 * @param {string} name
 * @param {string} text
 */
export const download = (label, name, text) =>
  h("a", { class: "button", download: name, href: URL.createObjectURL(new Blob([text])) }, label);

/** Takes a kit as a file, or typed from its printed page. */
export function kitInput() {
  const file = h("input", { type: "file" });
  const typed = h("textarea", { rows: 6, spellcheck: "false", "aria-label": "The kit, typed" });
  const paper = h(
    "details",
    {},
    h("summary", {}, "I only have the printed page"),
    h("p", {}, "Type the rows of code."),
    typed,
  );
  typed.addEventListener("input", () => (file.value = "")); // whichever was used last counts
  async function read() {
    const chosen = (await file.files?.[0]?.slice(0, 1e6).text()) ?? typed.value;
    if (!chosen.trim()) throw new Error("Choose the kit's file, or type it from the printed page.");
    // Only letters and digits count. So a long mail fits in a request, and a photo of the page is called no kit.
    const code = chosen.replace(/[^a-z0-9]+/gi, " ").slice(0, 58_000);
    const network = chosen.match(/^# (Server's address|Wi-Fi \w+): .{1,120}$/gm) ?? []; // noted beside it
    return [code, ...network.slice(0, 3)].join("\n");
  }
  return { element: h("div", {}, field("Kit file", file), paper), read };
}

/**
 * Brings an element's children up to date, leaving alone whatever has not changed, so that a click, a focus or a
 * selection outlives a refresh.
 * @param {Element} element
 * @param {Element} wanted
 */
export function refresh(element, wanted) {
  keepDetails(element, wanted);
  patch(element, wanted);
}

/**
 * @param {Element} element
 * @param {Element} wanted
 */
function patch(element, wanted) {
  const fresh = [...wanted.childNodes];
  if (fresh.length !== element.childNodes.length) return element.replaceChildren(...fresh);
  for (const [i, node] of fresh.entries()) {
    const old = element.childNodes[i];
    if (!old || old.isEqualNode(node)) continue;
    const sameBox = old instanceof Element && node instanceof Element && old.cloneNode().isEqualNode(node.cloneNode());
    if (sameBox) patch(old, node);
    else old.replaceWith(node);
  }
}

/**
 * @param {import("./types.js").Link} link
 * @param {string} [size]
 */
export const qr = (link, size = "") =>
  h("img", { class: `qr ${size}`, src: `data:image/png;base64,${link.qr_png}`, alt: `QR code of ${link.url}` });
