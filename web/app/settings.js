// What this phone remembers besides records. None of it leaves the phone.
import { storeSettings, storedSettings } from "./device.js";

/**
 * @typedef {object} Site
 * @property {string} name
 * @property {string} key
 * @property {boolean} practice
 * @property {string} [address] Where one of its servers last answered.
 * @property {string} [mistakenFor] The name of another site, which it was shown under. Its own is not known yet.
 * @property {number} [unsaved] How many records were not yet saved when the phone last left it, if that is known.
 */

/**
 * @typedef {object} Settings
 * @property {string} store The name of the store of the site that the phone is working in.
 * @property {Record<string, Site>} sites By the name of their store.
 * @property {string} carer Who is giving care now.
 * @property {string[]} carers Everyone who has lately, most recent first.
 * @property {string} [language] The tag of the language that was chosen.
 * @property {boolean} alwaysOn
 * @property {{ salt: string, hash: string }} [pin]
 * @property {{ title: string, at: number }} [unfinished] A form that was open when the app went out of sight.
 * @property {number} wrongPins In a row.
 * @property {Record<string, number | undefined>} wrongOwnPins The same, for each carer's own PIN.
 */

/** @returns {Settings} */
export function settings() {
  const defaults = {
    store: "lifeboat",
    sites: {},
    carer: "",
    carers: [],
    alwaysOn: false,
    wrongPins: 0,
    wrongOwnPins: {},
  };
  return { ...defaults, ...storedSettings() };
}

/** @param {Partial<Settings>} changes */
export function change(changes) {
  storeSettings(changes);
}
