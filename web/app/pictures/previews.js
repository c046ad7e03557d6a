// Keeps the previews of the pictures that were last on a screen. They are only in memory, so no file of the browser's has one.
// No screen waits for a preview: it is drawn with what there is, and again as more comes.
import { callWithFile } from "../engine.js";
import { refresh } from "../navigation.js";
import { reason } from "../words.js";
import { previewOf } from "./decode.js";
/** @import { Lack, Photo } from "../types.js" */

/** So many take about 20 MB. A screen that has more keeps them all. */
const mostKept = 48;

/** A picture of up to so many bytes is fetched for its preview. A larger one would take the air of thousands of records. */
const mostUnasked = 400_000;

/** By the picture's key, with the last to be shown last. @type {Map<string, ImageBitmap | Lack>} */
const known = new Map();
/** Those that would fail to decode again. @type {WeakSet<Lack>} */
const unreadable = new WeakSet();

/** @type {{ photos: Photo[], fetched: number } | undefined} */
let next;
let looking = false;

/** @param {Photo} photo */
export const previewOrLack = (photo) => known.get(photo.picture);

/**
 * Has the previews of some photos made, in their order, and the screen drawn again as each is.
 * @param {Photo[]} photos
 * @param {number} fetched How many of the first are fetched, if they are small and are not on this phone.
 */
export function wantPreviews(photos, fetched) {
  for (const { picture } of photos) {
    const preview = known.get(picture);
    if (preview && known.delete(picture)) known.set(picture, preview);
  }
  for (const key of [...known.keys()].slice(0, -Math.max(mostKept, photos.length))) known.delete(key);
  next = { photos, fetched };
  if (!looking) void keepLooking();
}

async function keepLooking() {
  looking = true;
  while (next) {
    const { photos, fetched } = next;
    next = undefined;
    let waiting = false; // one is fetched at a time, so that a record is never behind many
    for (const [i, photo] of photos.entries()) {
      const fetch = i < fetched && (photo.bytes ?? 0) <= mostUnasked;
      if (fetch && waiting) continue;
      const before = known.get(photo.picture);
      if (before instanceof ImageBitmap || (before && unreadable.has(before))) continue;
      const now = await look(photo.picture, fetch);
      known.set(photo.picture, now);
      waiting ||= !(now instanceof ImageBitmap) && Boolean(now.coming);
      if (now instanceof ImageBitmap || now.lacks !== before?.lacks) await refresh();
      if (next) break; // that drawing, or another screen's, has said what is wanted now
    }
  }
  looking = false;
}

/**
 * @param {string} key
 * @param {boolean} fetch
 * @returns {Promise<ImageBitmap | Lack>}
 */
async function look(key, fetch) {
  try {
    const { answer, file } = await callWithFile("picture", { key, fetch, pressed: false });
    if ("lacks" in answer) return answer;
    return await previewOf(file, answer.type).catch((error) => {
      const lack = { lacks: reason(error) };
      unreadable.add(lack);
      return lack;
    });
  } catch (error) {
    return { lacks: reason(error) };
  }
}
