// The flag on a patient whose vital signs say that they should be seen.
import { h } from "../../common/dom.js";
import { say, t } from "../../common/messages.js";
import { dotted, when } from "../words.js";
/** @import { Score, Summary } from "../types.js" */

/** @param {Score} score */
function headline({ level, name, points, partial, age_unread, causes, unread }) {
  if (unread && !causes) return t(`flag.${level}`, { score: t("flag.sign_unread") });
  if (age_unread) return t(`flag.${level}`, { score: t("flag.age_unread") });
  const score = t(partial ? "flag.partial_score" : "flag.score", { name, points });
  // A child's GCS flags them and adds no points. A score of 0 beside that flag would read as reassurance.
  return t(`flag.${level}`, { score: points > 0 ? score : t("flag.danger_sign") });
}

/**
 * The readings behind a score. One that is older than the rest has its own time.
 * @param {Score} score
 */
function reasons({ causes = [], unread = [], at, age_unknown }) {
  const readings = causes.map((cause) => {
    const reading = t("chart.sign", { name: t(`flag.sign.${cause.sign}`), value: cause.value });
    return when(cause.at) === when(at) ? reading : t("chart.signs_at", { readings: reading, time: when(cause.at) });
  });
  const written = unread.map((sign) => t("chart.sign", { name: t(`flag.sign.${sign.sign}`), value: sign.written }));
  const notUnderstood = written.length > 0 && t("engine.record.notUnderstood", { value: say(written) });
  return dotted(say(readings), notUnderstood, when(at), age_unknown && t("flag.age_unknown"));
}

/**
 * For a row of the board, or of the handover sheet.
 * @param {Pick<Summary, "flag">} patient
 */
export const flagLine = ({ flag }) =>
  flag && h("small", { class: "flag", "data-level": flag.level }, h("strong", {}, headline(flag)), reasons(flag));

/**
 * For the head of a chart.
 * @param {Summary} patient
 */
export const flagCard = ({ flag }) =>
  flag && h("p", { class: "flag", "data-level": flag.level }, h("strong", {}, headline(flag)), reasons(flag));
