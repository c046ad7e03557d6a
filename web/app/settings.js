// What this phone remembers besides records. None of it leaves the phone.

/**
 * @typedef {object} Settings
 * @property {string} carer Who is giving care now.
 * @property {string[]} carers Everyone who has lately, most recent first.
 * @property {boolean} alwaysOn
 * @property {{ salt: string, hash: string }} [pin]
 * @property {number} wrongPins In a row.
 */

const key = "lifeboat-settings-1";

/** @returns {Settings} */
export function settings() {
  return { carer: "", carers: [], alwaysOn: false, wrongPins: 0, ...JSON.parse(localStorage.getItem(key) ?? "{}") };
}

/** @param {Partial<Settings>} changes */
export function change(changes) {
  localStorage.setItem(key, JSON.stringify({ ...settings(), ...changes }));
}
