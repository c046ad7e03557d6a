// Who is giving care. Phones are shared, so switching takes two taps and leaves an open form as it is.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { change, settings } from "./settings.js";
import { steady } from "./steady.js";

const remembered = 8;

/** The button in the header that names the carer. */
export const carerButton = h("button", { class: "carer", onclick: chooseCarer });
fill(carerButton, settings().carer);

/**
 * Asks who is giving care. The first time, it must be answered.
 * @returns {Promise<void>}
 */
export function chooseCarer() {
  const { carers } = settings();
  const name = h("input", { required: true, maxlength: 60, pattern: ".*\\S.*", autocomplete: "off" });
  /** @param {string} carer */
  const choose = (carer) => {
    change({ carer, carers: [...new Set([carer, ...carers])].slice(0, remembered) });
    fill(carerButton, carer);
    dialog.close();
    steady();
  };
  const dialog = h(
    "dialog",
    {},
    h("h2", {}, t("carer.who")),
    h(
      "div",
      { class: "grid" },
      carers.map((carer) => h("button", { onclick: () => choose(carer) }, carer)),
    ),
    h(
      "form",
      { method: "dialog", onsubmit: () => choose(name.value.trim()) },
      h("label", {}, carers.length ? t("carer.other") : t("carer.name"), name),
      h("button", { class: "primary" }, t("carer.continue")),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((closed) => dialog.addEventListener("close", () => closed(dialog.remove())));
}

/** The carer's name, asked for if there is none. */
export async function carer() {
  while (!settings().carer) await chooseCarer();
  return settings().carer;
}
