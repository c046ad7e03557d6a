// Builds elements. Strings only ever become text nodes or attribute values, so people's text cannot become markup.

/** @typedef {Node | string | number | false | null | undefined} Leaf */
/** @typedef {Leaf | readonly (Leaf | readonly Leaf[])[]} Child Arrays are flattened; false, null and undefined vanish. */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

/**
 * Makes an element. An attribute whose value is a function, such as onclick, becomes a listener.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} [attributes]
 * @param {...Child} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.replace(/^on/, ""), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : String(value));
  }
  fill(element, ...children);
  return element;
}

/**
 * Replaces an element's children.
 * @param {Element} element
 * @param {...Child} children
 */
export function fill(element, ...children) {
  const shown = children.flat(2).filter((child) => child !== false && child != null);
  element.replaceChildren(...shown.flatMap((child) => (child instanceof Node ? child : inOrder(String(child)))));
}

const rightToLeft = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}\p{Bidi_Control}]/u;
/** Digits and Latin letters, with the spaces and signs between them. */
const leftToRight = /([.,]?[0-9A-Za-zµμ](?:[ -'*-~\u00a0µμ×–°·]*[0-9A-Za-zµμ%])?)/;

/**
 * Keeps numbers in the order in which they were typed. After an Arabic word, a browser would draw 10-20 as 20-10.
 * @param {string} text
 * @returns {(string | Node)[]}
 */
function inOrder(text) {
  if (!rightToLeft.test(text)) return [text];
  const pieces = text.split(leftToRight).map((piece, i) => (i % 2 === 1 ? h("bdi", { dir: "ltr" }, piece) : piece));
  const line = document.createElement("span"); // so that a row of flexible boxes takes it as one
  line.append(...pieces);
  return [line];
}
