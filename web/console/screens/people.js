// The carers who sign in on phones, and the log of what they and everyone else have read.
import { h } from "../../common/dom.js";
import { accessCard } from "./access.js";
import { carerCards } from "./carers.js";

/** @returns {import("../types.js").Screen} */
export const people = () => ({ before: h("div", {}, accessCard(), carerCards()), live: () => h("div") });
