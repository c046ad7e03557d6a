// Keeps text in order where left-to-right and right-to-left scripts meet.
//
// Left alone, a browser draws "10-20" as "20-10" after an Arabic word, and "O-" as "-O" on an Arabic page. So every
// value that goes into a sentence is isolated from its neighbours, and so is every run of digits and Latin letters in
// right-to-left text. A left-to-right page with no right-to-left text is left exactly as it is.

const rightToLeft = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/u;
const control = /\p{Bidi_Control}/u;
/** Unicode's marks for the start and the end of an isolated piece. */
const [opening, closing] = ["\u2068", "\u2069"];
/** Controls that force a direction, which pasted text may bring. */
const forcing = /[\u202a-\u202e\u2066\u2067]/g;
/** Digits and Latin letters, with the signs between them, a sign before a number, and a blood group's sign after it. */
const leftToRight =
  /((?:(?<![^\s(])[-+−])?[.,]?[0-9\p{sc=Latin}µμ](?:[ -'*-~\u00a0\p{sc=Latin}µμ×–°·₂→±≤≥−]*[0-9\p{sc=Latin}µμ%₂])?(?:(?<=[ABO])[-+−])?)/u;

let pageIsRightToLeft = false;

/** @param {"ltr" | "rtl"} direction */
export function setPageDirection(direction) {
  document.documentElement.dir = direction;
  pageIsRightToLeft = direction === "rtl";
}

/** @param {string} text */
const mayReorder = (text) => text !== "" && (pageIsRightToLeft || rightToLeft.test(text) || control.test(text));

/**
 * Marks a piece of text so that it and its neighbours cannot reorder each other.
 * @param {string} text
 */
export const isolate = (text) => (mayReorder(text) ? opening + text + closing : text);

/**
 * Turns text into nodes that are drawn in the right order. Each isolated piece becomes a bdi element, so the marks
 * themselves never reach the page, a search of it, or the clipboard.
 * @param {string} text
 * @returns {string | Node}
 */
export function inOrder(text) {
  if (!mayReorder(text)) return text;
  const pieces = text.replace(forcing, "").split(/([\u2068\u2069])/);
  return isolated(pieces.filter(Boolean).reverse(), pageIsRightToLeft ? "rtl" : "ltr", true);
}

/**
 * Takes pieces from the end of the list, up to the mark that closes this one.
 * @param {string[]} pieces
 * @param {string} pageDirection
 * @param {boolean} outermost No mark closes it.
 */
function isolated(pieces, pageDirection, outermost) {
  const element = document.createElement("bdi");
  let ownText = "";
  let nested = false;
  for (let piece = pieces.pop(); piece !== undefined; piece = pieces.pop()) {
    if (piece === opening) {
      element.append(isolated(pieces, pageDirection, false));
      nested = true;
    } else if (piece !== closing) {
      element.append(...(rightToLeft.test(piece) ? withRunsIsolated(piece) : [piece]));
      ownText += piece;
    } else if (!outermost) break;
  }
  // The first letter gives the direction. With no letter, a list follows the page and a number reads from the left.
  const letter = /\p{L}/u.exec(ownText)?.[0];
  if (letter) element.dir = rightToLeft.test(letter) ? "rtl" : "ltr";
  else element.dir = nested ? pageDirection : "ltr";
  if (/^[\d.,]+ \S{1,8}$/.test(ownText)) element.style.whiteSpace = "nowrap"; // an amount stays with its unit
  return element;
}

/** @param {string} text */
const withRunsIsolated = (text) =>
  text
    .split(leftToRight)
    .map((run, i) =>
      i % 2 === 1 ? Object.assign(document.createElement("bdi"), { dir: "ltr", textContent: run }) : run,
    );
