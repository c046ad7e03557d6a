// Which language the app is in: the one that was chosen on this phone, or else the phone's own.
import { builtinLanguages, useLanguage, wordTimesWith } from "../common/messages.js";
import { call } from "./engine.js";
import { change, settings } from "./settings.js";
import { followLanguage, when } from "./time.js";
/** @import { Catalogue } from "../common/messages.js" */
/** @import { Status } from "./types.js" */

wordTimesWith(when);

/** Each language's own name for itself, by its tag. @type {Record<string, string>} */
let names = {};
/** The site's own messages by language, and their size, which grows whenever they change. */
let site = { size: 0, messages: /** @type {Record<string, Catalogue>} */ ({}) };

/** The languages on offer, as pairs of a tag and a name. */
export const languages = () => Object.entries(names);

/** Loads the catalogues. Nothing can be worded before this has resolved. */
export async function loadLanguage() {
  names = await builtinLanguages();
  for (const [tag, own] of Object.entries(site.messages)) names[tag] = own["language.name"] ?? names[tag] ?? tag;
  const preferred = [settings().language ?? "", ...navigator.languages.flatMap((tag) => [tag, tag.replace(/-.*/, "")])];
  const tag = preferred.find((tag) => tag in names) ?? "en";
  await useLanguage(tag, site.messages[tag]);
  followLanguage();
}

/** @param {string} tag */
export function chooseLanguage(tag) {
  change({ language: tag });
  return loadLanguage();
}

/**
 * Takes up the site's own messages, and resolves to whether they had changed.
 * @param {Status} status
 */
export async function followWording({ wording_size }) {
  if (wording_size === site.size) return false;
  site = { size: wording_size, messages: await call("wording") };
  await loadLanguage();
  return true;
}
