// Making the file that takes a patient's record to another site. It needs no server.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { carer } from "../carer.js";
import { call } from "../engine.js";
import { current, leave, open, refresh } from "../navigation.js";
import { button } from "../parts.js";
import { fetchPicture } from "../pictures/fetch.js";
import { saveFile } from "../shell.js";
import { currentSite } from "../sites.js";
import { dotted, nameOf, reason } from "../words.js";
import { byDate, caption } from "./previews.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart, Photo } from "../types.js" */

/**
 * Makes a new file under a new code. The file's name says nothing of the patient. Another carer must make their own.
 * @param {string} key
 * @param {Photo[]} photos
 * @returns {Promise<HTMLElement>}
 */
async function file(key, photos) {
  const pictures = photos.map((photo) => photo.picture);
  const maker = await carer();
  const made = await call("refer", { key, site: currentSite()?.name ?? "", carer: maker, pictures });
  const name = `lifeboat-${made.made}.referral`;
  const again = () => leave(fileScreen(key, photos));
  /** @type {HTMLElement} */
  const place = h(
    "div",
    { "data-for-carer": maker, onclose: () => fill(place, button(t("referral.send"), again, "primary wide")) },
    h("h2", {}, dotted(made.name, made.wristband)),
    h("p", { class: made.complete ? "lacks" : "lacks caution" }, made.text),
    button(t("referral.save"), () => saveFile(name, made.file), "primary wide"),
    h("p", {}, t("referral.code_advice")),
    h("p", { class: "card referral-code", dir: "ltr" }, made.code),
  );
  return place;
}

/**
 * Waits for each picture that is not on this phone, and then makes the file.
 * @param {string} key
 * @param {Photo[]} photos
 */
function fileScreen(key, photos) {
  /** @param {HTMLElement} place */
  async function gather(place) {
    for (const photo of photos) {
      /** @param {string} why */
      const say = (why) =>
        fill(
          place,
          h("h2", {}, caption(photo)),
          h("p", { class: "lacks caution" }, why),
          h("p", {}, t("referral.go_without")),
        );
      if (!(await fetchPicture(photo.picture, () => current() === screen, say))) return;
    }
    fill(place, await file(key, photos));
  }
  const draw = () => {
    const place = h("div");
    gather(place).catch((error) => fill(place, h("p", { class: "problem", role: "alert" }, reason(error))));
    return place;
  };
  /** @type {Screen} */
  const screen = { title: t("referral.file"), draw };
  return screen;
}

/**
 * Asks which pictures are to go, if the chart has any.
 * @param {Chart} chart
 * @returns {Screen}
 */
export function referScreen(chart) {
  const { key, photos } = chart;
  if (photos.length === 0) return { title: t("referral.file"), draw: () => file(key, []) };
  /** @type {Set<Photo>} */
  const chosen = new Set();
  /** @param {Photo} photo */
  const pick = (photo) => {
    if (!chosen.delete(photo)) chosen.add(photo);
    return refresh(true);
  };
  const drawByDate = byDate();
  const draw = () => [
    h("h2", {}, dotted(nameOf(chart), key)),
    h("p", {}, t("referral.choose_pictures")),
    button(t("referral.make", { n: chosen.size }), () => open(fileScreen(key, [...chosen])), "primary wide"),
    ...drawByDate(photos, { pick, chosen: (photo) => chosen.has(photo) }),
  ];
  return { title: t("referral.file"), live: true, draw };
}
