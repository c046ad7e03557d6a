// What a browser keeps, or loses, outside the app's own stores.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { checkedWithServer } from "./ward.js";

test("a browser's own storage", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  const before = await phone.page.evaluate("JSON.stringify(localStorage)");
  /** Puts localStorage back as it was, as a crash does before the browser has written it. */
  const loseSettings = () => phone.page.evaluate(`Object.assign(localStorage, ${before}), 0`);

  await phone.press("More");
  await phone.press("Sites");
  await phone.press("Join another site");
  await phone.page.getByLabel("Invitation link").fill(site.run("invite", "--name", "blue", "--ward", "A"));
  await phone.press("Join");
  await phone.enterPin();
  await checkedWithServer(phone); // or Register would ask whether the wristband is free
  await site.stop();
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });

  await t.test("is not given what is typed in a note", async () => {
    await phone.press("Note");
    assert.equal(await phone.page.locator("textarea").getAttribute("autocomplete"), "off");
  });

  await t.test("cannot undo a change of site by losing its last writes", async () => {
    await loseSettings();
    await phone.page.reload();
    await eventually(async () => assert.match(await phone.page.innerText("#cover"), /blue.*1 record/));
  });

  await t.test("cannot hide a store, even one from before the settings had a copy", async () => {
    await loseSettings();
    await phone.page.evaluate(
      `new Promise((done) => (indexedDB.deleteDatabase("lifeboat-settings").onsuccess = done))`,
    );
    await phone.page.reload();
    await eventually(async () => assert.match(await phone.page.innerText("#cover"), /\bred\b/));
    assert.doesNotMatch(await phone.page.innerText("#cover"), /all records saved/);
    await phone.enterPin();
    await phone.press("More");
    await phone.press("Sites");
    await phone.page.getByRole("button", { name: "Go back to" }).click();
    await phone.enterPin();
    await phone.sees("Casualty");
  });
});
