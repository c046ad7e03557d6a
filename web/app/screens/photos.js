// A chart's photos. Each is fetched only when it is shown, since one takes as much airtime as thousands of records.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { open } from "../navigation.js";
import { button, patientHeading, section } from "../parts.js";
import { dotted, when } from "../words.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart, Photo } from "../types.js" */

/** The picture that was last shown. A chart is drawn every few seconds, and need not read it each time. */
let shown = { key: "", jpeg: "" };

/** @param {Photo} photo */
const caption = (photo) => dotted(when(photo.at), photo.text);

/**
 * @param {Photo} photo
 * @param {boolean} pressed
 */
async function picture(photo, pressed) {
  const key = photo.picture;
  const { jpeg, lacks } = shown.key === key ? { ...shown, lacks: "" } : await call("picture", { key, pressed });
  if (!jpeg) return h("p", { class: "lacks caution" }, lacks);
  shown = { key, jpeg };
  return h("div", { class: "photo" }, h("img", { src: `data:image/jpeg;base64,${jpeg}`, alt: caption(photo) }));
}

/**
 * @param {Chart} chart
 * @param {Photo} photo
 * @returns {Screen}
 */
const photoScreen = (chart, photo) => ({
  title: t("chart.photo"),
  live: true,
  draw: async () => [patientHeading(chart), h("p", {}, caption(photo)), await picture(photo, true)],
});

/**
 * Shows the newest photo, and lists them all.
 * @param {Chart} chart
 */
export async function photoSection(chart) {
  const [newest] = chart.photos;
  if (!newest) return false;
  const rows = chart.photos.map((photo) => button(caption(photo), () => open(photoScreen(chart, photo)), "row"));
  return section(t("photo.title"), [await picture(newest, false), ...rows]);
}
