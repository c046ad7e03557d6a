// What a camera, a file and a browser can do to a photo before it is recorded.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { Site } from "./site.js";

test("taking a photo", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await phone.record("Register", { Wristband: "P-1", Name: "Omar Said" });

  t.beforeEach(async () => {
    await phone.reload();
    await phone.openChart("P-1");
    await phone.press("Photo");
  });

  /** Chooses a picture whose left half is black, and whose right half is transparent. */
  async function choose() {
    const url = await phone.page.evaluate(`{
      const canvas = Object.assign(document.createElement("canvas"), { width: 64, height: 32 });
      canvas.getContext("2d").fillRect(0, 0, 32, 32);
      canvas.toDataURL("image/png");
    }`);
    const buffer = Buffer.from(String(url).split(",")[1] ?? "", "base64");
    await phone.page.getByLabel("Take a photo").setInputFiles({ name: "trace.png", mimeType: "image/png", buffer });
  }

  await t.test("what is transparent becomes white", async () => {
    await choose();
    await phone.page.getByRole("img", { name: "The photo" }).waitFor();
    const reds = await phone.page.evaluate(`(async () => {
      const picture = document.querySelector("form .preview canvas");
      const context = new OffscreenCanvas(64, 32).getContext("2d");
      context.drawImage(picture, 0, 0);
      return [8, 56].map((x) => context.getImageData(x, 16, 1, 1).data[0]);
    })()`);
    assert.deepEqual(reds, [0, 255]);
  });

  await t.test("a browser that scrambles its canvas records no noise, and says what to do", async () => {
    await phone.page.evaluate(`{
      CanvasRenderingContext2D.prototype.getImageData = (x, y, width, height) =>
        new ImageData(Uint8ClampedArray.from({ length: 4 * width * height }, (_, i) => 37 * i % 256), width);
    }`);
    await choose();
    await phone.sees("Allow this site to read canvas images");
    assert.equal(await phone.page.getByRole("img", { name: "The photo" }).count(), 0);
  });

  /** Puts the app behind another, or brings it back. @param {boolean} hidden */
  const hide = (hidden) =>
    phone.page.evaluate(`{
      Object.defineProperty(document, "hidden", { value: ${hidden}, configurable: true });
      document.dispatchEvent(new Event("visibilitychange", { bubbles: true }));
    }`);
  const notice = () => phone.page.getByText('The form "Photo" was still open when the app closed');

  await t.test("a form that is lost behind the camera is owned up to, once", async () => {
    await phone.press("Close"); // the last step's form
    const opened = phone.page.waitForEvent("filechooser");
    await phone.page.getByText("Take a photo").click();
    await opened;
    await hide(true);
    await phone.reload();
    await notice().waitFor();
    await phone.press("Close");
    await phone.reload();
    await phone.openChart("P-1");
    assert.equal(await notice().count(), 0);
  });

  await t.test("a form that is recorded after the camera leaves no notice", async () => {
    await choose();
    await hide(true);
    await hide(false);
    await phone.page.getByRole("img", { name: "The photo" }).waitFor();
    await phone.press("Record");
    await phone.sees("Photos");
    await phone.reload();
    await phone.openChart("P-1");
    assert.equal(await notice().count(), 0);
  });

  assert.deepEqual(phone.errors, []);
});
