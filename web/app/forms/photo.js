// Takes a wound photo, and shrinks it on the phone.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call } from "../engine.js";
import { reason } from "../words.js";
import { text } from "./fields.js";
import { chartForm } from "./form.js";
/** @import { Body, Chart } from "../types.js" */

/** The most that a picture takes in base 64, which is how it is stored. */
const mostBytes = 300_000;
const longestSide = 1600;

/**
 * Draws a picture afresh as a JPEG, which also leaves out where and with what it was taken.
 * It gives up sharpness before size, since the edges of a wound matter more than its grain.
 * @param {Blob} file
 * @returns {Promise<string>} A data URL.
 */
async function shrink(file) {
  const picture = await createImageBitmap(file).catch(() => {
    throw new Error(t("photo.unreadable"));
  });
  for (let scale = Math.min(1, longestSide / Math.max(picture.width, picture.height)); ; scale *= 0.8) {
    const canvas = h("canvas", { width: Math.ceil(picture.width * scale), height: Math.ceil(picture.height * scale) });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.imageSmoothingQuality = "high";
    context.drawImage(picture, 0, 0, canvas.width, canvas.height);
    for (const quality of [0.9, 0.8, 0.7, 0.6]) {
      const url = canvas.toDataURL("image/jpeg", quality);
      if (url.length <= mostBytes) return url;
    }
  }
}

/** @param {Chart} chart */
export function photoForm(chart) {
  const preview = h("div", { class: "photo" });
  /** @type {Promise<{ key: string, jpeg: string }> | undefined} */
  let taken;

  /** @param {Event} event */
  const onchange = async (event) => {
    const camera = /** @type {HTMLInputElement} */ (event.target);
    const file = camera.files?.[0];
    if (!file) return;
    const shrinking = shrink(file);
    const picture = shrinking.then((url) => ({ key: crypto.randomUUID(), jpeg: url.slice(url.indexOf(",") + 1) }));
    taken = picture;
    camera.value = ""; // the file's name is no part of the record
    fill(preview, t("photo.shrinking"));
    const shown = await picture.then(
      async () => h("img", { src: await shrinking, alt: t("photo.preview") }),
      (error) => h("p", { class: "problem" }, reason(error)),
    );
    if (taken === picture) fill(preview, shown); // a later one may have been quicker
  };

  /** @param {Body} body */
  const prepare = async (body) => {
    if (!taken) throw new Error(t("photo.take_first"));
    const { key, jpeg } = await taken;
    // The picture is written first, so that no chart names one that was never kept.
    const first = () =>
      call("write", { type: "picture", key, kind: "picture", body: { patient: chart.key, jpeg }, form: key });
    return { body: { ...body, picture: key }, first };
  };

  const camera = h("input", { type: "file", accept: "image/*", capture: "environment", onchange });
  const fields = [h("label", { class: "shutter" }, t("photo.take"), camera), preview, text("text", t("photo.shows"))];
  return chartForm(chart, { title: t("chart.photo"), kind: "photo", fields, prepare });
}
