// What concerns many patients at once.
import { h } from "../../common/dom.js";
import { drugCards } from "./drugs.js";
import { importCard } from "./import.js";
import { questionCard } from "./questions.js";

/** @returns {import("../types.js").Screen} */
export const patients = () => ({ before: [importCard(), questionCard(), ...drugCards()], live: () => h("div") });
