// What a browser may do to a phone's storage, and a server that moves. The steps follow on from each other.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { Storage } from "./storage.js";

/** @param {{qr_png: string}} link */
const picture = (link) => `data:image/png;base64,${link.qr_png}`;

test("a phone's mishaps", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.blank(site, "phone");
  t.after(() => phone.close());
  const origin = site.url;
  const notes = () => site.events().flatMap(({ body }) => body.text ?? []);
  const storage = await Storage.limit(phone, origin);

  await t.test("a slip is scanned from inside the app", async () => {
    await phone.page.goto(origin);
    await phone.scan(picture(await site.api("invitations", { name: "phone-0", ward: "A" })));
    await phone.settleIn("Amina");
    await phone.record("Register", { Wristband: "P-1" });
  });

  await t.test("a change of PIN that is cancelled, or left open, keeps the old PIN", async () => {
    await phone.reload();
    await phone.press("More");
    await phone.press("Change PIN");
    await phone.enterPin("Choose a PIN", "1111");
    await phone.press("Cancel");
    await phone.press("Change PIN");
    await phone.sees("Choose a PIN");
    await phone.page.evaluate(() => {
      const { now } = Date;
      Date.now = () => now() + 6 * 60_000;
    });
    await phone.enterPin();
    await phone.sees("This phone");
    await phone.reload();
    await phone.openChart("P-1");
  });

  await t.test("storage that the browser closes is opened again", async () => {
    const internals = await phone.page.context().newPage();
    await internals.goto("chrome://indexeddb-internals");
    await internals.getByText("Force close").click();
    await internals.close();
    await phone.record("Note", { Note: "after the close" });
    await eventually(() => assert.deepEqual(notes(), ["after the close"]));
  });

  await t.test("with no room a write is not called recorded, and counts once when there is", async () => {
    await storage.fill();
    await phone.press("Note");
    await phone.fill({ Note: "with no room" });
    await phone.press("Record");
    await phone.sees("NOT recorded yet");
    await phone.page.locator("textarea").focus();
    await phone.page.keyboard.type("a change that would be lost");
    assert.equal(await phone.page.locator("textarea").inputValue(), "with no room");
    await phone.press("Record");
    assert.equal(notes().length, 1);
    await storage.free();
    await phone.page.getByText("NOT recorded yet").waitFor({ state: "detached" });
    await eventually(() => assert.deepEqual(notes(), ["after the close", "with no room"]));
  });

  await t.test("a replacement at a new address is found from the code on its screen", async () => {
    await site.destroy();
    site.url = "";
    await site.serve("--kit", site.kit);
    await phone.press("More");
    await phone.press("The server has a new address");
    const stranger = await Site.found();
    t.after(() => stranger.destroy());
    await phone.fill({ "The address on the server's screen": stranger.url });
    await phone.press("Look there");
    await phone.sees("No server of this site has answered there");
    await phone.scan(picture((await site.api("addresses")).server));
    await phone.sees("Connected to the server");
    await eventually(() => assert.deepEqual(notes(), ["after the close", "with no room"]));
  });

  await t.test("a phone whose storage is erased says so, and takes no more", async () => {
    await storage.devtools.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
    await phone.sees("The browser has cleared this phone");
  });

  assert.deepEqual(phone.errors, []);
});
