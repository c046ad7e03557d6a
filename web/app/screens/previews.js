// Previews of a chart's pictures, each of which can be pressed.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";
import { refresh } from "../navigation.js";
import { button } from "../parts.js";
import { previewCanvas } from "../pictures/decode.js";
import { previewOrLack, wantPreviews } from "../pictures/previews.js";
import { dateOf } from "../time.js";
import { dotted, when } from "../words.js";
/** @import { Photo } from "../types.js" */

/**
 * @typedef {object} Picking
 * @property {(photo: Photo) => unknown} pick
 * @property {(photo: Photo) => boolean} [chosen] Set if a press chooses a picture, and another takes that back.
 */

const atATime = 12;

/** @param {Photo} photo */
export const caption = (photo) => dotted(when(photo.at), photo.text);

/** @param {number} bytes */
const megabytes = (bytes) => Math.ceil(bytes / 100_000) / 10;

/**
 * @param {Photo} photo
 * @param {Picking} picking
 */
function tile(photo, { pick, chosen }) {
  const preview = previewOrLack(photo);
  const size = photo.bytes && photo.bytes > 1e6 && t("photo.size", { n: megabytes(photo.bytes) });
  const face =
    preview instanceof ImageBitmap
      ? previewCanvas(preview, photo.picture, photo.text || t("photo.preview"))
      : h("span", { class: preview?.late ? "absent caution" : "absent" }, preview?.lacks);
  const attributes = { type: "button", class: "preview", "aria-pressed": chosen && String(chosen(photo)) };
  return h("button", { ...attributes, onclick: () => pick(photo) }, face, h("small", {}, dotted(caption(photo), size)));
}

/**
 * @param {Photo[]} photos
 * @param {Picking} picking
 */
export const tiles = (photos, picking) =>
  h(
    "div",
    { class: "previews" },
    photos.map((photo) => tile(photo, picking)),
  );

/**
 * Says how many of some pictures are known not to have reached the server. It is empty if none is.
 * @param {Photo[]} photos
 */
export function stillToCome(photos) {
  const n = photos.map(previewOrLack).filter((preview) => preview && "late" in preview).length;
  return n > 0 ? t("photo.to_come", { n }) : "";
}

/** Gives a way to draw photos under their dates, the newest first. It remembers how many have been asked for. */
export function byDate() {
  let most = atATime;
  const showEarlier = () => {
    most += atATime;
    return refresh(true);
  };
  /** @type {(photos: Photo[], picking: Picking) => (HTMLElement | false)[]} */
  return (photos, picking) => {
    const shown = photos.slice(0, most);
    wantPreviews(shown, most);
    const days = [...new Set(shown.map((photo) => dateOf(photo.at)))].flatMap((day) => [
      h("h2", {}, day),
      tiles(
        shown.filter((photo) => dateOf(photo.at) === day),
        picking,
      ),
    ]);
    const [earlier, toCome] = [photos.length - shown.length, stillToCome(shown)];
    return [
      toCome !== "" && h("p", { class: "lacks caution" }, toCome),
      ...days,
      earlier > 0 && button(t("photo.earlier", { n: earlier }), showEarlier, "wide"),
    ];
  };
}
