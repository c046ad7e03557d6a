// Which language the app is in: the one that was chosen on this phone, or else the phone's own.
import { builtinLanguages, useLanguage, wordTimesWith } from "../common/messages.js";
import { change, settings } from "./settings.js";
import { followLanguage, when } from "./time.js";

wordTimesWith(when);

/** Each language's own name for itself, by its tag. @type {Record<string, string>} */
let names = {};

/** The languages on offer, as pairs of a tag and a name. */
export const languages = () => Object.entries(names);

/** Loads the catalogues. Nothing can be worded before this has resolved. */
export async function loadLanguage() {
  names = await builtinLanguages();
  const preferred = [settings().language ?? "", ...navigator.languages.flatMap((tag) => [tag, tag.replace(/-.*/, "")])];
  await useLanguage(preferred.find((tag) => tag in names) ?? "en");
  followLanguage();
}

/** @param {string} tag */
export function chooseLanguage(tag) {
  change({ language: tag });
  return loadLanguage();
}
