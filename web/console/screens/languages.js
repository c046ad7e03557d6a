// Correcting one of the app's languages, or adding one.
import { fill, h } from "../../common/dom.js";
import { call } from "../api.js";
import { serverFile } from "../files.js";
import { field, form } from "../ui.js";

export function languageCard() {
  const download = h("p");
  const verdict = h("p", { class: "good", role: "status" });
  const path = () => `languages/${encodeURIComponent(tag.value.trim())}`;
  const oninput = () => fill(download, tag.value.trim() && serverFile("Save its messages as a file", path()));
  /** @type {HTMLInputElement} */
  const tag = h("input", { required: true, autocapitalize: "none", oninput });
  const file = h("input", { type: "file", required: true });
  async function save() {
    fill(verdict);
    await call("POST", path(), file.files?.[0]);
    fill(verdict, "Saved. Each phone will have these messages once it has connected.");
  }
  return h(
    "details",
    { class: "card" },
    h("summary", {}, "Correct or add a language"),
    h(
      "p",
      {},
      "The app comes in English (en), Arabic (ar), French (fr), Spanish (es) and Ukrainian (uk). A language model made " +
        "the translations, and nobody has reviewed them. Save a language's messages, edit them, and load the file. " +
        "Leave the keys and the names in braces as they are.",
    ),
    form(
      "Load the messages",
      save,
      field("The language's tag, such as fr or sw", tag),
      download,
      field("The edited file", file),
    ),
    verdict,
  );
}
