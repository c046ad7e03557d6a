// After a fire, an operator finds out what is missing, and gets it back from a phone that cannot come.
// The steps follow on from each other.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone } from "./ward.js";

test("after a fire", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  const ambulance = await Phone.enrol(site, { name: "ambulance", carer: "Amina" });
  t.after(() => ambulance.close());
  for (const name of ["ward-1", "ward-2", "ward-3"]) {
    const phone = await commandLinePhone(site, name);
    t.after(() => phone.kill());
  }
  await ambulance.record("Register", { Wristband: "P-8", Name: "Tomas Reyes" });
  await eventually(() => assert.deepEqual([status().events, status().unsafe], [1, 0]));
  await site.destroy();
  await ambulance.press("Ward");
  await ambulance.record("Register", { Wristband: "P-9", Name: "Imani Okoro" });
  const file = `${site.folder}/ambulance.handover`;

  await t.test("the app saves a file that nobody else can read", async () => {
    await ambulance.press("More");
    await ambulance.press("Send records as a file");
    const [saved] = await Promise.all([ambulance.page.waitForEvent("download"), ambulance.press("Save the file")]);
    await saved.saveAs(file);
    await ambulance.sees("Now send it to the operator");
    await screenshot(ambulance.page, "send-as-file");
    assert.ok(!readFileSync(file).includes("Imani"));
    await ambulance.close();
  });

  await site.serve("--kit", site.kit);
  const page = await openConsole(site);
  t.after(() => page.context().close());
  /** @param {string | RegExp} text */
  const sees = (text) => page.getByText(text).first().waitFor();

  await t.test("the console refuses a damaged file, and takes a sound one in", async () => {
    await page.getByRole("link", { name: "Phones" }).click();
    const input = page.getByLabel("The phone's file");
    await input.setInputFiles({ name: "half", mimeType: "text/plain", buffer: readFileSync(file).subarray(0, 300) });
    await press(page, "Take it in");
    await sees("damaged or cut short");
    await input.setInputFiles(file);
    await press(page, "Take it in");
    await sees("Its own records that are new here: 1.");
    await sees("still counts as not heard");
    await screenshot(page, "received");
    assert.equal(site.events()[1].author, "ambulance");
  });

  await t.test("the phone returns, and its record counts once", async () => {
    await ambulance.restart();
    await eventually(() => assert.deepEqual([status().state, status().events], ["whole", 2]));
  });

  await t.test("a rehearsal passes, with the browser among its phones", async () => {
    await page.getByRole("link", { name: "Overview" }).click();
    await sees("None has passed");
    page.once("dialog", (dialog) => void dialog.accept());
    await press(page, "Rehearse a rebuild");
    await sees("Last passed");
    await sees(/brought back all 2 records. Phones: 4./);
    await screenshot(page, "rehearsed");
  });
});
