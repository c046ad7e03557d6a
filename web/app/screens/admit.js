// Taking in the file of a patient who has been referred here. It needs no server.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { carer } from "../carer.js";
import { call } from "../engine.js";
import { leave } from "../navigation.js";
import { button } from "../parts.js";
import { showReceipt } from "../standing.js";
import { when } from "../time.js";
import { dotted, reason } from "../words.js";
import { chartScreen } from "./chart.js";
import { whoseCard } from "./whose.js";
/** @import { Screen } from "../navigation.js" */

/** One byte more than the engine takes, so that it refuses a larger file without the page's reading all of it. */
const mostRead = 40 * 2 ** 20 + 1;

/**
 * @param {Blob} file
 * @returns {Promise<string>}
 */
const inBase64 = (file) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file.slice(0, mostRead));
  });

/** @returns {Screen} */
export function admitScreen() {
  const file = h("input", { type: "file", required: true });
  const code = h("input", { required: true, dir: "ltr", autocapitalize: "characters" });
  const outcome = h("div", { role: "status" });

  /** @param {() => Promise<unknown>} step One runs at a time, and its failure takes the place of what was shown. */
  async function attempt(step) {
    form.inert = true;
    await step().catch((error) => fill(outcome, h("p", { class: "problem" }, reason(error))));
    form.inert = false;
  }

  /**
   * @param {Record<string, string>} answers Whether each chart is the patient's, by its wristband.
   * @param {string} [named] Another chart to ask about.
   */
  async function preview(answers, named) {
    const sent = { file: await inBase64(file.files?.[0] ?? new Blob()), code: code.value, carer: await carer() };
    const intake = await call("readReferral", {
      ...sent,
      answers: { ...(named && { [named]: "cannot_tell" }), ...answers },
    });
    const { cover, patient, referred, questions } = intake;
    const takeIn = async () => {
      const key = await call("admit", { ...sent, answers });
      showReceipt();
      await leave(chartScreen(key));
    };
    const cards = questions.map((chart) =>
      whoseCard(referred, chart, new Map(Object.entries(answers)).get(chart.wristband), (answer) =>
        attempt(() => preview({ ...answers, [chart.wristband]: answer })),
      ),
    );
    const answered = questions.every(({ wristband }) => Object.hasOwn(answers, wristband));
    const other = h("input", {
      dir: "auto",
      maxlength: 200,
      oninput: (/** @type {Event} */ event) => event.stopPropagation(),
    });
    fill(
      outcome,
      h("h2", {}, dotted(cover.name, answered && patient, t("referral.made", { time: when(cover.made) }))),
      h("p", { class: cover.complete ? "lacks" : "lacks caution" }, intake.text),
      cards,
      answered && intake.notice && h("p", { class: "problem" }, intake.notice),
      answered && intake.new === 0 && h("p", {}, t("referral.here_already")),
      h(
        "details",
        {},
        h("summary", {}, t("referral.other_chart")),
        h("label", {}, t("referral.other_wristband"), other),
        button(t("referral.compare"), () => attempt(() => preview(answers, other.value.trim())), "wide"),
      ),
      answered && button(t("referral.take_in"), () => attempt(takeIn), "primary wide"),
    );
  }

  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    return attempt(() => preview({}));
  };
  const form = h(
    "form",
    { onsubmit, oninput: () => fill(outcome) },
    h("label", {}, t("referral.file"), file),
    h("label", {}, t("referral.code"), code),
    h("button", { class: "wide" }, t("referral.open")),
    outcome,
  );
  return { title: t("referral.admit"), draw: () => form };
}
