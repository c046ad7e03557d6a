// Presses that come faster than the app answers. The steps follow on from each other.
import assert from "node:assert/strict";
import { test } from "node:test";
import { holdBack } from "./holdback.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { Storage } from "./storage.js";

test("hurried presses", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.blank(site, "red");
  t.after(() => phone.close());
  const { page } = phone;
  const storage = await Storage.limit(phone, site.url);
  await phone.join(site.run("invite", "--name", "red", "--ward", "A"), "Amina");
  await phone.record("Register", { Wristband: "P-1", Name: "Omar Said" });
  await phone.record("Allergy", { "Allergic to": "penicillin" });

  let before = 0;
  t.beforeEach(async () => {
    await phone.reload();
    await phone.openChart("P-1");
    before = site.events().length;
  });

  /** The drugs given in this step, once all that was written has reached the server. */
  async function given() {
    const text = crypto.randomUUID();
    await phone.record("Note", { Note: text });
    await eventually(() => assert.ok(site.events().some(({ body }) => body.text === text)));
    return site
      .events()
      .slice(before)
      .flatMap(({ body }) => body.drug ?? []);
  }
  /**
   * So much morphine draws a question, which one more press would pass.
   * @param {string} drug
   */
  async function fillDose(drug) {
    await phone.press("Dose");
    await phone.fill({ Drug: drug, "Amount, with its unit": "500 mg" });
  }
  async function throwAway() {
    await phone.press("Back");
    await phone.press("Throw it away");
  }
  /** Resolves once the engine has answered all that it was asked, and the page has acted on that. */
  const answered = () =>
    page.evaluate(
      `import("/app/engine.js").then(async ({ call }) => { for (let i = 0; i < 3; i++) await call("status") })`,
    );

  await t.test("a second press before the warning is shown does not pass it", async () => {
    await fillDose("morphine");
    await page.evaluate(holdBack("check"));
    await phone.press("Record");
    await phone.press("Record");
    await page.evaluate("release()");
    await answered();
    await throwAway();
    assert.deepEqual(await given(), []);
  });

  await t.test("nor does one that was made before it, and is handed over later", async () => {
    await fillDose("morphine");
    await page.evaluate("self.early = new MouseEvent('click', { cancelable: true })");
    await phone.press("Record");
    await phone.sees("I have checked: record it");
    await page.evaluate("document.querySelector('footer button').dispatchEvent(early)");
    await answered();
    await throwAway();
    assert.deepEqual(await given(), []);
  });

  await t.test("a form that is slow to open does not cover the screen that was asked for next", async () => {
    await page.evaluate(holdBack("labTests"));
    await phone.button("Lab or X-ray").click();
    await phone.press("Find");
    await page.evaluate("release()");
    await answered();
    assert.equal(await page.locator("#top h1").innerText(), "Find");
  });

  await t.test("a form is not recorded by the second half of the tap that opened it", async () => {
    await phone.record("Order", { Drug: "heparin", IV: true, Once: true, "Amount, with its unit": "5000 units" });
    await page.evaluate(
      `addEventListener("click", () => (self.early ??= new MouseEvent("click", { cancelable: true })))`,
    );
    await phone.press("Give");
    await phone.button("Record").waitFor();
    await page.evaluate("document.querySelector('footer button').dispatchEvent(early)");
    await answered();
    assert.equal(await page.evaluate("early.defaultPrevented"), true);
    // The next step must not count this order as its own.
    await eventually(() => assert.ok(site.events().some(({ body }) => body.drug === "heparin")));
  });

  await t.test("nor does a key that is held down", async () => {
    await fillDose("morphine");
    await phone.button("Record").focus();
    await page.keyboard.down("Enter");
    await phone.button("I have checked: record it").click({ trial: true });
    await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
    await answered();
    await throwAway();
    assert.deepEqual(await given(), []);
  });

  await t.test("a form that is thrown away while it is being checked is not recorded", async () => {
    await fillDose("paracetamol");
    await page.evaluate(holdBack("check"));
    await phone.press("Record");
    await throwAway();
    await page.evaluate("release()");
    await answered();
    assert.deepEqual(await given(), []);
  });

  await t.test("the second half of a double tap on a carer's name does not land on the open form", async () => {
    await fillDose("aspirin");
    await phone.button("Record").click({ trial: true });
    await page.locator("button.carer").click();
    await page.evaluate(`{
      const record = document.querySelector("#screen form button.primary");
      document.querySelector("dialog .grid button").click();
      record.scrollIntoView({ block: "center" });
      const { x, y, width, height } = record.getBoundingClientRect();
      self.reached = record.contains(document.elementFromPoint(x + width / 2, y + height / 2));
    }`);
    assert.equal(await page.evaluate("reached"), false);
    await throwAway();
  });

  await t.test("one that waits for room cannot be thrown away, and says that it will be recorded", async () => {
    await storage.fill();
    await phone.press("Note"); // a dose would first stop at a warning, if its server were slow to answer
    await phone.fill({ Note: "Waited for room" });
    await phone.press("Record");
    await phone.sees("NOT recorded yet");
    await phone.press("Back");
    await page.locator("#screen form").waitFor({ state: "detached" });
    assert.doesNotMatch(await page.innerText("#screen"), /Throw it away/);
    await phone.sees("It will then be recorded");
    await storage.free();
    await page.getByText("NOT recorded yet").waitFor({ state: "detached" });
    assert.deepEqual(await given(), []);
    assert.equal(site.events().filter(({ body }) => body.text === "Waited for room").length, 1);
  });

  await t.test(
    "pictures are recorded in the order that they were taken, though Record is pressed before they are ready",
    async () => {
      await phone.press("Photo");
      await page.evaluate(`{
      const decode = createImageBitmap;
      const slow = new Promise((finish) => (self.finish = finish));
      self.createImageBitmap = (file) => (file.name === "slow" ? (self.slow = slow.then(() => decode(file))) : decode(file));
    }`);
      for (const [name, width] of /** @type {const} */ ([
        ["slow", 200],
        ["quick", 100],
      ])) {
        const buffer = await page.screenshot({ clip: { x: 0, y: 0, width, height: 50 } });
        await page.getByLabel("Take a photo").setInputFiles({ name, mimeType: "image/png", buffer });
      }
      const scale = await page.evaluate(() => devicePixelRatio);
      /** @param {Buffer} jpeg Its width is in its baseline frame's header. */
      const jpegWidth = (jpeg) => jpeg.readUInt16BE(jpeg.indexOf(Buffer.from([0xff, 0xc0, 0x00, 0x11])) + 7);
      await phone.press("Record"); // while the first is still being got ready
      await page.evaluate("finish(); slow");
      await eventually(() => {
        const widths = site
          .events()
          .flatMap(({ body }) => (body.jpeg ? jpegWidth(Buffer.from(body.jpeg, "base64")) : []));
        assert.deepEqual(
          widths,
          [200, 100].map((width) => width * scale),
        );
      });
    },
  );

  assert.deepEqual(phone.errors, []);
});
