// What concerns many patients at once.
import { h } from "../../common/dom.js";
import { card } from "../ui.js";
import { tableCards } from "./tables.js";
import { findCard } from "./find.js";
import { formsCard } from "./forms.js";
import { importCard } from "./import.js";
import { languageCard } from "./languages.js";
import { questionCard } from "./questions.js";
import { admitCard, referCard } from "./referrals.js";
import { zoneCard } from "./zone.js";

/** @returns {import("../types.js").Screen} */
export function patients() {
  const zone = zoneCard();
  zone.element.hidden = true;
  return {
    before: [
      zone.element,
      importCard(),
      findCard(),
      questionCard(),
      referCard(),
      card("Evacuation", h("a", { class: "button", href: "#evacuate" }, "Pack every patient in care")),
      admitCard(),
      formsCard(),
      ...tableCards(),
      languageCard(),
    ],
    live(status) {
      zone.show(status);
      zone.element.hidden = Boolean(status.zone); // a list's times need one
      return h("div");
    },
  };
}
