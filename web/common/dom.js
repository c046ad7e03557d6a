// Builds elements. Strings only ever become text nodes or attribute values, so people's text cannot become markup.
import { inOrder } from "./bidi.js";

/** @typedef {Node | string | number | false | null | undefined} Leaf */
/** @typedef {Leaf | readonly (Leaf | readonly Leaf[])[]} Child Arrays are flattened; false, null and undefined vanish. */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

/** Each <details> that its reader has opened or shut. @type {WeakSet<Element>} */
const chosen = new WeakSet();

/**
 * Makes an element. An attribute whose value is a function, such as onclick, becomes a listener.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} [attributes]
 * @param {...Child} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  // Without this a browser writes what is typed to its own files, unencrypted, to restore the tab or fill in another form.
  if (["input", "textarea", "select"].includes(tag)) element.setAttribute("autocomplete", "off");
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.replace(/^on/, ""), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : String(value));
  }
  fill(element, ...children);
  if (tag === "details") element.querySelector("summary")?.addEventListener("click", () => chosen.add(element));
  return element;
}

/**
 * Opens or shuts each <details> of a new drawing as its reader has left it in the old one. One that the reader has not
 * touched follows the drawing. They are matched by their summaries, so one whose summary changes needs an id.
 * @param {Element} old
 * @param {Element} fresh
 */
export function keepDetails(old, fresh) {
  /** @param {Element} details */
  const name = (details) => details.id || details.querySelector("summary")?.textContent;
  const touched = [...old.querySelectorAll("details")].filter((details) => chosen.has(details));
  for (const details of fresh.querySelectorAll("details")) {
    const like = touched.find((other) => name(other) === name(details));
    if (!like) continue;
    details.open = like.open;
    chosen.add(details);
  }
}

/**
 * Replaces an element's children.
 * @param {Element} element
 * @param {...Child} children
 */
export function fill(element, ...children) {
  const shown = children.flat(2).filter((child) => child !== false && child != null);
  element.replaceChildren(...shown.map((child) => (child instanceof Node ? child : inOrder(String(child)))));
}

/**
 * Makes an element of a drawing.
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}
