// The descriptor of each kind of record. Go's internal/clinic/kinds defines them.
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { capital } from "./words.js";
/** @import { Descriptor, Wording } from "./types.js" */

/** @type {Descriptor[]} */
let all = [];

/** Asks the engine for them, which must be done before any screen is drawn. */
export async function loadKinds() {
  all = await call("kinds");
}

export const descriptors = () => all;

/**
 * A kind that has no descriptor, such as another system's own, gets an empty one.
 * @param {string} kind
 * @returns {Descriptor}
 */
export const descriptorOf = (kind) => all.find((descriptor) => descriptor.kind === kind) ?? { kind };

/**
 * A descriptor's label in words. A term is written for the middle of a sentence, so it gains a capital.
 * @param {Wording} [label]
 * @param {import("../common/messages.js").Values} [values]
 */
export function labelled(label = "", values) {
  if (typeof label !== "string") return label.words;
  return label.startsWith("term.") ? capital(t(label)) : t(label, values);
}
