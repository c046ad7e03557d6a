// Takes wound photos, which are shrunk on the phone, and attaches files such as X-rays, which are kept as they are.
import { fill, h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { call, callWithFile } from "../engine.js";
import { current } from "../navigation.js";
import { button } from "../parts.js";
import { previewCanvas, previewOf } from "../pictures/decode.js";
import { shrink } from "../pictures/shrink.js";
import { record } from "../record.js";
import { reason } from "../words.js";
import { text } from "./fields.js";
import { chartForm, wristbandFor } from "./form.js";
/** @import { Body, Chart } from "../types.js" */

/** @typedef {{ file: Uint8Array<ArrayBuffer>, type: string }} Picture */

/** The form holds its files in memory until they are recorded, so it takes no more than this many bytes of them. */
const mostHeld = 48 * 2 ** 20;

/** @type {(chosen: File) => Promise<Picture>} */
const asPhoto = async (chosen) => ({ file: await shrink(chosen), type: "image/jpeg" });

/**
 * A file's name and its stated type say nothing, so this goes by its first bytes. One that is too large is not read.
 * @type {(chosen: File) => Promise<Picture>}
 */
async function asItIs(chosen) {
  const largest = await call("largestImage");
  if (chosen.size > largest) throw new Error(t("engine.photo.tooLarge", { most: largest / 1e6 }));
  const file = new Uint8Array(await chosen.arrayBuffer());
  const starts = (/** @type {number[]} */ ...bytes) => bytes.every((byte, i) => file[i] === byte);
  if (starts(0xff, 0xd8, 0xff)) return { file, type: "image/jpeg" };
  if (starts(0x89, 0x50, 0x4e, 0x47, 0x0d, 0x0a, 0x1a, 0x0a)) return { file, type: "image/png" };
  throw new Error(t("engine.photo.wrongFormat"));
}

/** @param {Chart} chart */
export function photoForm(chart) {
  const problems = h("div", { role: "alert" });
  const previews = h("div", { class: "previews" });
  /** The pictures that are ready, by their keys, in the order in which they were chosen. @type {Map<string, Picture>} */
  const pictures = new Map();
  /** They are made ready one at a time, since each takes tens of megabytes meanwhile. */
  let queue = Promise.resolve();

  /**
   * @param {File} chosen
   * @param {typeof asPhoto} read
   * @param {HTMLElement} tile
   */
  async function add(chosen, read, tile) {
    const picture = await read(chosen);
    const held = [...pictures.values(), picture].reduce((sum, { file }) => sum + file.length, 0);
    if (held > mostHeld) throw new Error(t("photo.record_these_first"));
    const key = crypto.randomUUID();
    const preview = previewCanvas(await previewOf(picture.file, picture.type), key, t("photo.preview"));
    pictures.set(key, picture);
    const remove = () => {
      pictures.delete(key);
      tile.remove();
    };
    fill(tile, preview, button(t("photo.remove"), remove));
  }

  /**
   * @param {string} label
   * @param {typeof asPhoto} read
   * @param {import("../../common/dom.js").Attributes} attributes
   */
  function chooser(label, read, attributes) {
    const onchange = () => {
      const files = [...(input.files ?? [])];
      input.value = ""; // a file's name is no part of the record
      fill(problems);
      for (const chosen of files) {
        const tile = previews.appendChild(
          h("div", { class: "preview" }, h("span", { class: "absent" }, t("photo.shrinking"))),
        );
        queue = queue
          .then(() => add(chosen, read, tile))
          .catch((error) => {
            tile.remove();
            problems.append(
              h(
                "p",
                { class: "problem" },
                files.length > 1 ? t("form.field_error", { field: chosen.name, reason: reason(error) }) : reason(error),
              ),
            );
          });
      }
    };
    /** The app may be ended behind the camera, before anything has been typed. */
    const onclick = () => {
      const screen = current();
      if (screen) screen.unrecorded ??= t("form.not_yet");
    };
    const input = h("input", { type: "file", onclick, onchange, ...attributes });
    return h("label", { class: "shutter" }, label, input);
  }

  /**
   * Each picture has a photo of its own on the chart, so that each can be corrected. The form itself records the last.
   * @param {Body} body
   */
  const prepare = async (body) => {
    const refusals = problems.childElementCount;
    await queue;
    if (problems.childElementCount > refusals) throw new Error(t("photo.one_refused"));
    const photos = [...pictures].map(([key, { file }]) => ({
      key,
      file,
      body: { ...body, picture: key, bytes: file.length },
    }));
    const last = photos.at(-1);
    if (!last) throw new Error(t("photo.take_first"));
    // A picture is written before its photo, so that no chart names one that was never kept.
    const first = async () => {
      for (const photo of photos) {
        await callWithFile("writePicture", { key: photo.key, patient: chart.key }, photo.file);
        if (photo !== last)
          await record({ ...wristbandFor(chart), kind: "photo", body: photo.body, form: `${photo.key} photo` });
      }
    };
    return { body: last.body, first };
  };

  const fields = [
    h(
      "div",
      { class: "grid" },
      chooser(t("photo.take"), asPhoto, { accept: "image/*", capture: "environment" }),
      chooser(t("photo.attach"), asItIs, { accept: "image/jpeg,image/png", multiple: true }),
    ),
    problems,
    previews,
    text("text", t("photo.shows")),
  ];
  return chartForm(chart, { title: t("chart.photo"), kind: "photo", fields, prepare });
}
