// A chart's pictures. Each is fetched only when it is to be shown, since one takes as much airtime as thousands of records.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { current, leave, open } from "../navigation.js";
import { button, patientHeading, section } from "../parts.js";
import { decode } from "../pictures/decode.js";
import { fetchPicture } from "../pictures/fetch.js";
import { wantPreviews } from "../pictures/previews.js";
import { zoomable } from "../pictures/zoom.js";
import { dotted, nameOf, reason } from "../words.js";
import { byDate, caption, stillToCome, tiles } from "./previews.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart, Photo } from "../types.js" */

/** How many previews the chart itself has. It fetches only the newest. */
const onChart = 4;

/**
 * A picture that can be zoomed, or why it is not here yet.
 * @param {Photo} photo
 * @param {Screen} screen It is waited for while that is on show.
 */
function pane(photo, screen) {
  const place = h("div");
  /** @param {string} why */
  const say = (why) => place.textContent === why || fill(place, h("p", { class: "lacks caution" }, why));
  fetchPicture(photo.picture, () => current() === screen, say)
    .then(
      async (got) => got && fill(place, zoomable(await decode(got.file, got.type), photo.text || t("photo.preview"))),
    )
    .catch((error) => say(reason(error)));
  return h("figure", { class: "pane" }, h("figcaption", {}, caption(photo)), place);
}

/**
 * The pictures need the room, so this says only whose they are.
 * @param {Chart} chart
 */
const whose = (chart) => h("strong", {}, dotted(nameOf(chart), chart.key));

/**
 * @param {Chart} chart
 * @param {Photo} photo
 */
function photoScreen(chart, photo) {
  const compare = () => open(allPhotosScreen(chart.key, photo));
  /** @type {Screen} */
  const screen = {
    title: t("chart.photo"),
    draw: () => [
      whose(chart),
      pane(photo, screen),
      chart.photos.length > 1 && button(t("photo.compare"), compare, "wide"),
    ],
  };
  return screen;
}

/**
 * Two pictures at once, the earlier first.
 * @param {Chart} chart
 * @param {Photo[]} photos
 */
function comparedScreen(chart, photos) {
  const panes = () => photos.toSorted((a, b) => a.at - b.at).map((photo) => pane(photo, screen));
  /** @type {Screen} */
  const screen = { title: t("photo.compared"), draw: () => [whose(chart), h("div", { class: "compared" }, panes())] };
  return screen;
}

/**
 * All of a chart's pictures, by date.
 * @param {string} key
 * @param {Photo} [first] If set, the one that is pressed is compared with it.
 * @returns {Screen}
 */
function allPhotosScreen(key, first) {
  const drawByDate = byDate();
  const draw = async () => {
    const chart = await call("chart", { key, lines: 0, tentative: true });
    /** @param {Photo} photo */
    const pick = (photo) => (first ? leave(comparedScreen(chart, [first, photo])) : open(photoScreen(chart, photo)));
    const others = chart.photos.filter((photo) => photo.picture !== first?.picture);
    return [
      patientHeading(chart),
      first && h("p", {}, t("photo.compare_with", { picture: caption(first) })),
      ...drawByDate(others, { pick }),
    ];
  };
  return { title: t("photo.title"), live: true, draw };
}

/**
 * A chart with what it says of itself made true of its newest pictures too: with one still to come, something is missing.
 * @param {Chart} chart
 * @returns {Chart}
 */
export function allowingForPictures(chart) {
  const toCome = stillToCome(chart.photos.slice(0, onChart));
  return toCome ? { ...chart, complete: false, lacks: chart.complete ? toCome : `${chart.lacks} ${toCome}` } : chart;
}

/**
 * The newest pictures, and the way to them all.
 * @param {Chart} chart
 */
export function photoSection(chart) {
  const { key, photos } = chart;
  if (photos.length === 0) return false;
  const newest = photos.slice(0, onChart);
  wantPreviews(newest, 1);
  const parts = [
    tiles(newest, { pick: (photo) => open(photoScreen(chart, photo)) }),
    photos.length > 1 && button(t("photo.all", { n: photos.length }), () => open(allPhotosScreen(key)), "quiet wide"),
  ];
  return section(
    t("photo.title"),
    parts.filter((part) => part !== false),
  );
}
