// Puts what the engine says into the reader's language. Go's internal/model/phrase is the other side.
import { isolate } from "../common/bidi.js";
import { t, term } from "../common/messages.js";

/** @typedef {{ code: string, values: Record<string, Phrase | number> }} Message */
/** @typedef {string | { phrase: (string | Message)[] }} Phrase A string is text that is the same in every language. */

/** A run of people's own text, without the spaces, brackets and full stops that the engine puts around it. */
const ownText = /(?:\.(?=\d)|[^\s().])(?:[^()]*[^\s().])?/g;

/**
 * @param {Phrase | number | undefined} phrase
 * @returns {string}
 */
function inWords(phrase = "") {
  if (typeof phrase !== "object") return String(phrase);
  return phrase.phrase.map((part) => (typeof part === "string" ? part.replace(ownText, isolate) : word(part))).join("");
}

/** @param {Message} message */
function word({ code, values }) {
  if (code.endsWith(".capital")) return inWords(values.value).replace(/^\p{Ll}/u, (letter) => letter.toUpperCase());
  if (code.endsWith(".term")) return isolate(term(inWords(values.field), inWords(values.value)));
  const worded = Object.entries(values).map(([name, v]) => [name, typeof v === "number" ? v : inWords(v)]);
  return t(code, Object.fromEntries(worded));
}

/**
 * Replaces each phrase in one of the engine's answers with its words, so that the screens deal only in strings.
 * A record's body is whatever its author wrote, and is left alone.
 * @param {any} answer It is changed in place.
 */
export function worded(answer) {
  if (typeof answer !== "object" || answer === null) return answer;
  if (Array.isArray(answer.phrase)) return inWords(answer);
  for (const name in answer) {
    if (name !== "body" && typeof answer[name] === "object") answer[name] = worded(answer[name]);
  }
  return answer;
}

/**
 * The words of one of the engine's errors. A refusal is a phrase, and a fault in the program or the device is plain text.
 * @param {string} error
 */
export const wordedError = (error) => (error.startsWith('{"phrase":') ? inWords(JSON.parse(error)) : error);
