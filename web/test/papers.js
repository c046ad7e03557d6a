// Takes a photo and prints a summary as staff do.
import assert from "node:assert/strict";
import { join } from "node:path";
import { screenshot } from "./browser.js";
/** @import { Phone } from "./phone.js" */

/**
 * Makes a grainy picture of the size that a phone's camera gives: 12 megapixels, and several megabytes.
 * @param {Phone} phone
 */
async function cameraPicture(phone) {
  const url = await phone.page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 4000, height: 3000 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    for (let i = 0; i < 120_000; i++) {
      const x = i % 400;
      const y = Math.floor(i / 400);
      const inWound = Math.hypot(x - 200, 2 * (y - 150)) < 90;
      context.fillStyle = `hsl(${inWound ? 0 : 25} 50% ${35 + 25 * Math.random()}%)`;
      context.fillRect(10 * x, 10 * y, 10, 10);
    }
    return canvas.toDataURL("image/jpeg", 0.98);
  });
  return { name: "IMG_0001.jpg", mimeType: "image/jpeg", buffer: Buffer.from(url.split(",")[1] ?? "", "base64") };
}

/**
 * Records a photo on the open chart, after trying a file that is no picture.
 * @param {Phone} phone
 * @param {string} caption
 */
export async function takePhoto(phone, caption) {
  await phone.press("Photo");
  const camera = phone.page.getByLabel("Take a photo");
  await camera.setInputFiles({ name: "notes.jpg", mimeType: "image/jpeg", buffer: Buffer.from("no picture") });
  await phone.sees("not a picture");
  const picture = await cameraPicture(phone);
  assert.ok(picture.buffer.length > 2e6);
  await camera.setInputFiles(picture);
  await phone.page.getByRole("img", { name: "The photo" }).waitFor();
  await phone.fill({ "What it shows": caption });
  await screenshot(phone.page, "photo-form");
  await phone.press("Record");
  await phone.page.locator("#screen form").waitFor({ state: "detached" });
}

/**
 * Waits for the open chart to show a photo, and gives its preview's pixels as a data URL.
 * @param {Phone} phone
 * @param {string} caption
 */
export const shownPhoto = (phone, caption) =>
  phone.page.getByRole("img", { name: caption }).evaluate((/** @type {HTMLCanvasElement} */ preview) => {
    preview.scrollIntoView();
    return preview.toDataURL();
  });

/**
 * Opens the summary of the open chart, and gives the text that it would print.
 * @param {Phone} phone
 */
export async function printedSummary(phone) {
  await phone.press("Summary");
  await phone.sees("signature");
  await screenshot(phone.page, "summary");
  await phone.page.emulateMedia({ media: "print" });
  const text = await phone.page.innerText("body");
  if (process.env.SHOTS)
    await phone.page.pdf({ path: join(process.env.SHOTS, "summary.pdf"), preferCSSPageSize: true });
  await phone.page.emulateMedia({ media: null });
  return text;
}
