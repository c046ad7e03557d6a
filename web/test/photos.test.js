// Pictures on a chart: several at once, an X-ray at full quality, previews by date, zoom, two side by side, and a referral.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, scratchFolder, Site } from "./site.js";
import { assertFits, switchLanguage } from "./wording.js";
import { xray } from "./xray.js";
/** @import { Locator } from "playwright-core" */

const largest = 12_500_000;
/** Its length is a multiple of three, so in base 64 it repeats in one of three ways. */
const secret = "Zxqvwy";
const day = 24 * 3_600_000;

/**
 * How far the greys range across the middle of a canvas. That is nearly 255 only where the finest lines can be told apart.
 * @param {Locator} canvas
 */
const sharpness = (canvas) =>
  canvas.evaluate((/** @type {HTMLCanvasElement} */ shown) => {
    const across = 20;
    const row =
      shown.getContext("2d")?.getImageData((shown.width - across) / 2, shown.height / 2, across, 1).data ?? [];
    const greys = [...row].filter((_, i) => i % 4 === 0);
    return Math.max(...greys) - Math.min(...greys);
  });

test("a patient's pictures", async (t) => {
  const [site, base] = [await Site.found(), await Site.found("--name", "Harbour")];
  t.after(() => Promise.all([site.destroy(), base.destroy()]));
  const [red, blue, gate] = await Promise.all([
    Phone.enrol(site, { name: "red", carer: "Amina" }),
    Phone.enrol(site, { name: "blue", carer: "Bea" }),
    Phone.enrol(base, { name: "gate", carer: "Noor" }),
  ]);
  t.after(() => Promise.all([red.close(), blue.close(), gate.close()]));
  await red.record("Register", { Wristband: "P-1", Name: "Omar Said" });

  const folder = scratchFolder();
  /** @type {(name: string, bytes: Buffer) => string} */
  const saved = (name, bytes) => (writeFileSync(join(folder, name), bytes), join(folder, name));
  const chest = xray(3000, secret, largest);
  /** @type {(phone: Phone, name: string) => Locator} */
  const image = (phone, name) => phone.page.getByRole("img", { name, exact: true });
  /** @type {(kind: string, key: string, body: object) => Promise<unknown>} */
  const write = (kind, key, body) =>
    site.api("writes", { type: kind === "picture" ? kind : "patient", key, kind, body });
  /** @param {Site} where */
  const filesAt = (where) =>
    where
      .events()
      .flatMap(({ kind, body }) => (kind === "picture" ? [Buffer.from(body.png ?? body.jpeg, "base64")] : []));

  await t.test("several photos are taken on one form, and one of them is taken back", async () => {
    await red.press("Photo");
    await red.press("Record");
    await red.sees("Take a photo first");
    // Each has a file of its own, since the app may not have read the last one yet.
    for (const side of [300, 400, 500])
      await red.page.getByLabel("Take a photo").setInputFiles(saved(`${side}.png`, xray(side, "x")));
    await eventually(async () => assert.equal(await image(red, "The photo").count(), 3));
    await red.fill({ "What it shows": "Left shin" });
    await assertFits(red.page, "photos-form-en");
    await red.press("Remove");
    await red.press("Record");
    await eventually(async () => assert.equal(await image(red, "Left shin").count(), 2));
    await eventually(() => {
      const photos = site.events().filter(({ kind }) => kind === "photo");
      assert.deepEqual(
        photos.map(({ body }) => [body.text, body.by]),
        Array(2).fill(["Left shin", "Amina"]),
      );
      assert.deepEqual(
        photos.map(({ body }) => body.bytes).sort(),
        filesAt(site)
          .map(({ length }) => length)
          .sort(),
      );
    });
  });

  await t.test(
    "a file that is too large, or is no picture, is refused in words, and the largest is kept byte for byte",
    async () => {
      await red.press("Photo");
      const attach = red.page.getByLabel("Attach an X-ray or other file");
      await attach.setInputFiles(saved("large.png", Buffer.concat([chest, Buffer.alloc(1)])));
      await red.sees("That file is too large. A picture may have up to 12.5 MB.");
      await attach.setInputFiles([
        saved("scan.png", Buffer.from("%PDF-1.7")),
        saved("cut.png", chest.subarray(0, 20)),
        saved("chest.png", chest),
      ]);
      await red.sees(/scan\.png.*not a JPEG or PNG file/);
      await red.sees(/cut\.png.*not a picture that this phone can read/);
      await image(red, "The photo").waitFor();
      await red.fill({ "What it shows": "Chest" });
      await red.press("Record");
      await image(red, "Chest").waitFor();
      await eventually(() => assert.ok(filesAt(site).some((file) => file.equals(chest))));
    },
  );

  await t.test("a colleague fetches an X-ray only by pressing it, and zooms in to its own pixels", async () => {
    await blue.openChart("P-1");
    await blue.page.getByRole("button", { name: /Not on this phone\. Press to fetch it\..*Chest.*MB/ }).waitFor();
    await assertFits(blue.page, "photos-chart-en");
    await blue.press(/Chest/);
    const pane = blue.page.locator(".pane canvas");
    await eventually(async () => assert.notEqual(await pane.getAttribute("width"), null));
    await assertFits(blue.page, "photos-xray-en");
    assert.ok((await sharpness(pane)) < 100);
    for (let presses = 0; presses < 6; presses++) await blue.press("Zoom in");
    assert.ok((await sharpness(pane)) > 180);
    await assertFits(blue.page, "photos-zoomed-en");

    const box = (await pane.boundingBox()) ?? assert.fail();
    for (let drags = 0; drags < 8; drags++) {
      await blue.page.mouse.move(box.x + box.width - 20, box.y + 20);
      await blue.page.mouse.down();
      await blue.page.mouse.move(box.x + 20, box.y + 20);
      await blue.page.mouse.up();
    }
    assert.ok((await sharpness(pane)) < 100, "dragging leaves the patch of fine lines");
  });

  await t.test("two fingers zoom", async () => {
    await blue.page.goBack();
    await blue.press(/Chest/);
    const pane = blue.page.locator(".pane canvas");
    await eventually(async () => assert.notEqual(await pane.getAttribute("width"), null));
    const box = (await pane.boundingBox()) ?? assert.fail();
    const screen = await blue.page.context().newCDPSession(blue.page);
    /** @param {number} apart */
    const fingers = (apart) =>
      [-1, 1].map((id) => ({ id: id + 1, x: box.x + box.width / 2 + id * apart, y: box.y + box.height / 2 }));
    for (let pinches = 0; pinches < 3; pinches++) {
      await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: fingers(30) });
      await screen.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: fingers(150) });
      await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    }
    await eventually(async () => assert.ok((await sharpness(pane)) > 180));
    await blue.page.goBack();
  });

  await t.test(
    "previews are by date, and one that has not reached the server is still to come until it has",
    async () => {
      await write("photo", "P-1", { picture: "late", text: "Burn", at: Date.now() - 2 * day });
      await blue.sees("Photos still to come from the phone that took them: 1");
      assert.equal(await blue.page.getByText("Nothing is missing").count(), 0);
      await blue.press("All photos, by date (4)");
      await blue.page.getByRole("button", { name: /This photo has not reached the server\..*Burn/ }).waitFor();
      await eventually(async () => assert.equal(await image(blue, "Left shin").count(), 2));
      const days = await blue.page
        .locator(".previews")
        .evaluateAll((groups) => groups.map((group) => group.children.length));
      assert.deepEqual(days, [3, 1]);
      await assertFits(blue.page, "photos-by-date-en");
      await write("picture", "late", { patient: "P-1", png: xray(200, "x").toString("base64") });
      await image(blue, "Burn").waitFor();
      assert.equal(await blue.page.getByText("still to come").count(), 0);
    },
  );

  await t.test("two are compared, the earlier first, in Arabic", async () => {
    const arabic = await switchLanguage(blue, "ar");
    await blue.press(arabic("tabs.ward"));
    await blue.press(/Omar Said/);
    await image(blue, "Chest").evaluate((preview) => preview.scrollIntoView()); // the chart may be drawn again meanwhile
    await assertFits(blue.page, "photos-chart-ar");
    await blue.press(/Chest/);
    await blue.press(arabic("photo.compare"));
    await assertFits(blue.page, "photos-by-date-ar");
    await blue.press(/Burn/);
    const panes = blue.page.locator(".pane canvas[width]");
    await eventually(async () =>
      assert.deepEqual(await panes.evaluateAll((all) => all.map((pane) => pane.ariaLabel)), ["Burn", "Chest"]),
    );
    await assertFits(blue.page, "photos-compared-ar");
  });

  await t.test("an attached JPEG is shown the way up that its camera meant", async () => {
    const wide = await red.page.screenshot({ type: "jpeg", clip: { x: 0, y: 0, width: 200, height: 100 } });
    const turned = Buffer.from("ffe100224578696600004d4d002a00000008000101120003000000010006000000000000", "hex");
    await red.press("Photo");
    const file = saved("turned.jpg", Buffer.concat([wide.subarray(0, 2), turned, wide.subarray(2)]));
    await red.page.getByLabel("Attach an X-ray or other file").setInputFiles(file);
    const tallness = await image(red, "The photo").evaluate((/** @type {HTMLCanvasElement} */ c) => c.height / c.width);
    assert.equal(tallness, 2);
  });

  await t.test("a referral takes the chosen pictures to another site, and says that it left others", async () => {
    await red.reload(); // so that it must fetch the X-ray again
    await red.openChart("P-1");
    await red.press("Summary");
    await red.press("Send to another site as a file");
    for (const name of [/Chest/, /Burn/]) await red.press(name);
    await assertFits(red.page, "photos-refer-en");
    await red.press("Make the file (photos: 2)");
    await red.sees("photos and large attachments were left out");
    const [download] = await Promise.all([red.page.waitForEvent("download"), red.press("Save the file")]);
    await download.saveAs(join(folder, "omar.referral"));

    await gate.press("More");
    await gate.press("Take in a referral");
    await gate.page.locator("input[type=file]").setInputFiles(join(folder, "omar.referral"));
    await gate.page.locator("form input[dir=ltr]").fill(await red.page.innerText(".referral-code"));
    await gate.page.locator("form > button").click();
    await gate.page.locator("form [role=status] > button.primary").click();
    await Promise.all([image(gate, "Chest").waitFor(), image(gate, "Burn").waitFor()]);
    await gate.sees("All photos, by date (2)");
    await eventually(() => assert.ok(filesAt(base).some((file) => file.equals(chest))));
  });

  await t.test("no file of a browser's has the X-ray, as bytes or in base 64", () => {
    const forms = [0, 1, 2].map((shift) => Buffer.from(secret.repeat(9).slice(shift)).toString("base64").slice(0, 24));
    const search = [secret, ...forms].flatMap((form) => ["-e", form]);
    /** @param {...string} folders */
    const found = (...folders) =>
      spawnSync("grep", ["-rlaF", ...search, ...folders], { encoding: "utf8" }).stdout.trim();
    assert.match(found(folder), /chest\.png/);
    assert.equal(found(...[red, blue, gate].map(({ home }) => join(home, "profile"))), "");
  });

  assert.deepEqual([...red.errors, ...blue.errors, ...gate.errors], []);
});
