// The subset of FHIR's Questionnaire in which a site's forms are written. Go's internal/clinic/questionnaire checks them.

/** @typedef {{ system?: string, code?: string, display?: string }} Coding */

/**
 * An option, an answer, or the value of an extension. It has one of its fields.
 * @typedef {object} Value
 * @property {boolean} [valueBoolean]
 * @property {number} [valueDecimal]
 * @property {number} [valueInteger]
 * @property {string} [valueString]
 * @property {string} [valueDate]
 * @property {string} [valueDateTime]
 * @property {string} [valueTime]
 * @property {Coding} [valueCoding]
 * @property {{ value: number, unit?: string, system?: string, code?: string }} [valueQuantity]
 */

/** @typedef {Value & { url: string }} Extension */

/**
 * @typedef {object} Item
 * @property {string} linkId
 * @property {string} text
 * @property {string} type
 * @property {boolean} [required]
 * @property {boolean} [repeats]
 * @property {number} [maxLength]
 * @property {Value[]} [answerOption]
 * @property {Extension[]} [extension]
 * @property {Item[]} [item]
 */

/**
 * @typedef {object} Questionnaire
 * @property {"Questionnaire"} resourceType
 * @property {string} [id]
 * @property {string} [url]
 * @property {string} [version]
 * @property {string} title
 * @property {string} [description]
 * @property {"active" | "retired"} status
 * @property {Extension[]} [extension]
 * @property {Item[]} item
 */

const hl7 = "http://hl7.org/fhir/StructureDefinition/";

/** The address of each extension that is understood. */
export const extensions = {
  grid: "urn:lifeboat:1:grid",
  onPaper: "urn:lifeboat:1:on-paper",
  carries: "urn:lifeboat:1:carries",
  unit: `${hl7}questionnaire-unit`,
  least: `${hl7}minValue`,
  most: `${hl7}maxValue`,
};

/**
 * @param {{ extension?: Extension[] }} owner
 * @param {keyof typeof extensions} name
 * @returns {Value}
 */
export const extensionOf = (owner, name) => owner.extension?.find(({ url }) => url === extensions[name]) ?? {};

/** @param {Value} value */
export const numberIn = (value) => value.valueDecimal ?? value.valueInteger ?? value.valueQuantity?.value;

/**
 * What staff read for an option or a unit.
 * @param {Value} value
 */
export const labelOf = ({ valueCoding, valueInteger, valueString }) =>
  valueCoding?.display ?? valueCoding?.code ?? String(valueInteger ?? valueString ?? "");

/**
 * Some items and all those inside them, in the order in which they are asked.
 * @template {{ item?: T[] }} T
 * @param {T[]} [items]
 * @returns {T[]}
 */
export const flattened = (items = []) => items.flatMap((item) => [item, ...flattened(item.item)]);

/** @param {Item} item */
export const isQuestion = ({ type }) => type !== "group" && type !== "display";
