// Puts messages into the chosen language. The catalogues are in web/languages, in ICU MessageFormat.
//
// Numbers are written with the digits 0 to 9, a decimal point and no grouping in every language, so that a dose reads
// the same to everyone who shares a chart.
import { isolate, setPageDirection } from "./bidi.js";
import { IntlMessageFormat } from "./vendor/intl-messageformat.js";

/** @typedef {Record<string, string>} Catalogue Messages by key. */
/** @typedef {{ code: string, values?: Values }} Message */
/** @typedef {{ join: string, parts: Value[] }} Joined */
/** @typedef {string | number | boolean | null | undefined | { time: number } | Message | Joined} Single */
/** @typedef {Single | Single[]} Value */
/** @typedef {{ [name: string]: Value }} Values */
/** @typedef {{ tag: string, messages: Catalogue }} Source */

/** Where a key is looked for, in order: the site's own wording, the language's, and English. @type {Source[]} */
let sources = [];
/** @type {Map<string, (values: Values) => string>} */
const compiled = new Map();
/** @type {Record<string, Intl.PluralRules>} */
const pluralRules = {};
const formatters = {
  getNumberFormat: () => ({ format: String }),
  getPluralRules: (/** @type {string} */ tag) => (pluralRules[tag] ??= new Intl.PluralRules(tag)),
};
let timeInWords = (/** @type {number} */ ms) => new Date(ms).toISOString();

/**
 * @param {string} name
 * @returns {Promise<Catalogue>}
 */
const fetchFile = async (name) => (await fetch(`/common/languages/${name}.json`)).json();

/** The languages that come with Lifeboat: each one's own name for itself, by its tag. */
export const builtinLanguages = () => fetchFile("index");

/**
 * Words everything from now on in a language, and lays the page out in its direction.
 * @param {string} tag
 * @param {Catalogue} [own] The site's corrections, or all of a language that it has added.
 */
export async function useLanguage(tag, own = {}) {
  const [names, english] = await Promise.all([builtinLanguages(), fetchFile("en")]);
  const builtin = tag !== "en" && tag in names ? await fetchFile(tag) : {};
  sources = [
    { tag, messages: own },
    { tag, messages: builtin },
    { tag: "en", messages: english },
  ];
  compiled.clear();
  document.documentElement.lang = tag;
  setPageDirection(t("language.direction") === "rtl" ? "rtl" : "ltr");
}

/** The tag of the language in use. */
export const language = () => sources[0]?.tag ?? "en";

/** @param {(ms: number) => string} format Words the times in messages from now on. */
export function wordTimesWith(format) {
  timeInWords = format;
}

/**
 * @param {string} key
 * @returns {(values: Values) => string}
 */
function compile(key) {
  const wordings = sources.flatMap(({ tag, messages }) => (messages[key] ? [wording(messages[key], tag)] : []));
  return (values) => {
    for (const format of wordings) {
      try {
        return format(values);
      } catch (error) {
        console.error(key, error); // a faulty translation must not hide a warning, so the next wording is tried
      }
    }
    return joined(" ", [key, ...Object.values(values)]);
  };
}

/**
 * @param {string} text In ICU MessageFormat.
 * @param {string} tag
 */
function wording(text, tag) {
  const selectors = [...text.matchAll(/\{\s*(\w+)\s*,\s*select\b/g)].map(([, name]) => name);
  /** @type {IntlMessageFormat | undefined} */
  let parsed;
  return (/** @type {Values} */ values) => {
    parsed ??= new IntlMessageFormat(text, tag, undefined, { ignoreTag: true, formatters });
    const worded = Object.entries(values).map(([name, value]) => {
      if (typeof value === "number") return [name, value];
      return [name, selectors.includes(name) ? String(value) : isolate(say(value))];
    });
    return parsed.format(Object.fromEntries(worded));
  };
}

/**
 * The message with a key, with its values filled in.
 * @param {string} key
 * @param {Values} [values]
 * @returns {string}
 */
export function t(key, values = {}) {
  const format = compiled.get(key) ?? compile(key);
  compiled.set(key, format);
  return format(values);
}

/**
 * Words what the engine gives: a message, a time, or a list of such values. People's own text is left as it is.
 * @param {Value} value
 * @returns {string}
 */
export function say(value) {
  if (value == null || value === false) return "";
  if (typeof value !== "object") return String(value);
  if (Array.isArray(value)) return joined(t("language.comma"), value);
  if ("time" in value) return timeInWords(value.time);
  return "parts" in value ? joined(value.join, value.parts) : t(value.code, value.values ?? {});
}

/**
 * Words the parts that are not empty, and puts a separator between them.
 * @param {string} separator
 * @param {Value[]} parts
 */
export function joined(separator, parts) {
  const texts = parts.map(say).filter(Boolean);
  return (texts.length > 1 ? texts.map(isolate) : texts).join(separator);
}

/**
 * The word for a coded value of a record's field, such as a sex or a route. Any other value is shown as it was written.
 * @param {string} field
 * @param {string | undefined} code
 */
export function term(field, code = "") {
  const key = `term.${field}.${code}`;
  return sources.some(({ messages }) => key in messages) ? t(key) : code;
}
