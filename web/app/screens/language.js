// Choosing a language. Each is offered under its own name, so that nobody has to read the present one.
import { h } from "../../common/dom.js";
import { language, t } from "../../common/messages.js";
import { chooseLanguage, languages } from "../language.js";

/**
 * A button for each language.
 * @param {() => unknown} redraw Called once another has been loaded.
 */
export function languagePicker(redraw) {
  const buttons = languages().map(([tag, name]) => {
    const onclick = () => chooseLanguage(tag).then(redraw);
    return h("button", { type: "button", lang: tag, "aria-pressed": String(tag === language()), onclick }, name);
  });
  return h(
    "div",
    { class: "languages", role: "group", "aria-label": t("more.language") },
    buttons,
    language() !== "en" && h("small", {}, t("language.notice")),
  );
}
