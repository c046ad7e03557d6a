// Makes a camera's picture small enough to share.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";

/** The most that a photo takes, which is 300 kB in base 64. */
const mostBytes = 225_000;
const longestSide = 1600;

/**
 * A canvas in one colour.
 * @param {number} width
 * @param {number} height
 * @param {string} colour
 */
function painted(width, height, colour) {
  const canvas = h("canvas", { width: Math.ceil(width), height: Math.ceil(height) });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = colour;
  context.fillRect(0, 0, canvas.width, canvas.height);
  return context;
}

/** Whether a canvas gives back what was drawn. Against tracking, some browsers give noise, and others shift a colour slightly. */
function canvasIsTrue() {
  const colour = [200, 100, 50, 255];
  const slightly = 8;
  const { data } = painted(16, 16, `rgb(${colour.slice(0, 3).join()})`).getImageData(0, 0, 16, 16);
  return data.every((value, i) => Math.abs(value - (colour[i % 4] ?? 0)) <= slightly);
}

/**
 * Draws a picture afresh as a JPEG, which also leaves out where and with what it was taken.
 * It gives up sharpness before size, since the edges of a wound matter more than its grain.
 * @param {Blob} file
 * @returns {Promise<Uint8Array<ArrayBuffer>>}
 */
export async function shrink(file) {
  const picture = await createImageBitmap(file).catch(() => {
    throw new Error(t("photo.unreadable"));
  });
  if (!canvasIsTrue()) throw new Error(t("photo.canvas_guarded"));
  for (let scale = Math.min(1, longestSide / Math.max(picture.width, picture.height)); ; scale *= 0.8) {
    const context = painted(picture.width * scale, picture.height * scale, "white"); // a JPEG has nothing transparent
    const { canvas } = context;
    context.imageSmoothingQuality = "high";
    context.drawImage(picture, 0, 0, canvas.width, canvas.height);
    for (const quality of [0.9, 0.8, 0.7, 0.6]) {
      /** @type {Blob | null} */
      const jpeg = await new Promise((encoded) => canvas.toBlob(encoded, "image/jpeg", quality));
      if (!jpeg) throw new Error(t("photo.unreadable"));
      if (jpeg.size <= mostBytes) return new Uint8Array(await jpeg.arrayBuffer());
    }
  }
}
