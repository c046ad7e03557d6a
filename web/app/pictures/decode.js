// Turns a picture's file into pixels, in memory alone.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";

/** The longer side of a preview, in pixels. */
const previewSide = 360;

/**
 * A browser may put a large Blob in a file of its own, unencrypted. So one is made only where nothing else can decode.
 * @param {Uint8Array<ArrayBuffer>} file
 * @param {string} type
 */
async function pixelsOf(file, type) {
  const turnsRightly = "ImageDecoder" in self && "rotation" in VideoFrame.prototype;
  if (!turnsRightly) return createImageBitmap(new Blob([file], { type }));
  const decoder = new ImageDecoder({ data: file, type });
  try {
    const { image } = await decoder.decode();
    // Chromium's createImageBitmap would squeeze a frame that its camera turned into the shape that it had before.
    const canvas = new OffscreenCanvas(image.displayWidth, image.displayHeight);
    canvas.getContext("2d")?.drawImage(image, 0, 0);
    image.close();
    return canvas.transferToImageBitmap();
  } finally {
    decoder.close();
  }
}

/**
 * @param {Uint8Array<ArrayBuffer>} file
 * @param {string} type
 */
export const decode = (file, type) =>
  pixelsOf(file, type).catch((cause) => {
    throw new Error(t("photo.unreadable"), { cause });
  });

/**
 * A small copy of a picture.
 * @param {Uint8Array<ArrayBuffer>} file
 * @param {string} type
 */
export async function previewOf(file, type) {
  const whole = await decode(file, type);
  const scale = Math.min(1, previewSide / Math.max(whole.width, whole.height));
  const [resizeWidth, resizeHeight] = [whole.width, whole.height].map((side) => Math.ceil(side * scale));
  return createImageBitmap(whole, { resizeWidth, resizeHeight, resizeQuality: "medium" }).finally(() => whole.close());
}

/**
 * Shows a preview. The key tells one from another, since screens are compared by their elements and not by their pixels.
 * @param {ImageBitmap} preview
 * @param {string} key
 * @param {string} label
 */
export function previewCanvas(preview, key, label) {
  const { width, height } = preview;
  const canvas = h("canvas", { width, height, role: "img", "aria-label": label, "data-picture": key });
  canvas.getContext("2d")?.drawImage(preview, 0, 0);
  return canvas;
}
