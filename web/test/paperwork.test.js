// A list comes in, the forms feed the daily report, and the console answers questions.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { ask, openTab, readList, registerWithTicks, reportCSV, reportTotals } from "./paperwork.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

test("a day's paperwork", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => phone.close());
  const page = await openConsole(site);
  t.after(() => page.context().close());

  await t.test("a list is shown, its dates are settled, and only then is it written", async () => {
    const rows = ["ID\tName\tSex\tDOB\tWard\tVillage", "P-1\t<b>Li</b> Wei\tM\t03/04/1990\tA\tKisa", "P-2\tOmar\t34"];
    await readList(page, rows.join("\n"));
    await page.getByText('"03/04/1990" could be 3 April or 4 March').waitFor();
    await screenshot(page, "list-ambiguous");
    await press(page, "Dates have the day first");
    await page.getByRole("cell", { name: "<b>Li</b> Wei" }).waitFor();
    await screenshot(page, "list");
    assert.equal(site.run("export"), "");
    await press(page, "Bring in 1 patient");
    await page.getByText("are not safe yet").waitFor();
    assert.equal(site.events()[0].body.born, "1990-04-03");
  });

  await t.test("a site's own item is ticked in the app, and a tick is taken back", async () => {
    await press(page, "Daily report");
    await page.getByText("Change the items").click();
    const items = page.getByLabel("The items");
    await eventually(async () => assert.match(await items.inputValue(), /# 19/));
    await items.fill((await items.inputValue()).replace("# 19", "19"));
    await press(page, "Save the items");
    await page.getByText("Saved.").waitFor();
    await registerWithTicks(phone, { Wristband: "P-3", Age: "3", Bed: "4", Female: true }, "Minor injury");
    await phone.press("Details");
    await phone.page.getByLabel("Minor injury").uncheck();
    await phone.fill({ "Suspected dengue": true });
    await screenshot(phone.page, "ticks");
    await phone.press("Record");
    await phone.record("Dose", { Drug: "Morphine sulfate", "Amount, with its unit": "1 mg" });
    await phone.record("Discharge", { Home: true, "Discharge with medical follow-up": true });
    await eventually(() => assert.equal(site.events().length, 5));
    await screenshot(phone.page, "ticked");
    assert.deepEqual(await reportTotals(page), {
      "New consultations": 2,
      Male: 1,
      "Female, not pregnant": 1,
      "Suspected dengue": 1,
      "Discharge with medical follow-up": 1,
      Admission: 1,
      "Arrived, with no health event ticked": 1,
    });
  });

  await t.test("a count opens to its patients, and what leaves the site names none", async () => {
    await screenshot(page, "report");
    await page.getByTitle("Suspected dengue, 1 to 4").click();
    await page.getByRole("dialog").getByText("P-3").waitFor();
    await screenshot(page, "report-open");
    await press(page, "Close");
    const csv = await reportCSV(page);
    assert.match(csv, /,19,Suspected dengue,0,1,0,0,0,0,1,whole/);
    await page.emulateMedia({ media: "print" });
    assert.doesNotMatch(csv + (await page.innerText("body")), /P-1|Wei/);
    if (process.env.SHOTS) await page.pdf({ path: join(process.env.SHOTS, "report.pdf"), format: "A4" });
    await page.emulateMedia({ media: null });
  });

  await t.test("a patient is found by part of a wristband", async () => {
    await openTab(page, "Patients");
    const card = page.locator(".card", { hasText: "Find a patient" }).first();
    await card.getByLabel("Name or wristband").fill("p3");
    await press(page, "Find the patient");
    await card.getByRole("status").waitFor();
    assert.match((await card.locator("tbody tr").allInnerTexts()).join("\n"), /^P-3.*$/);
    await screenshot(page, "find");
  });

  await t.test("a question finds a dose by its drug and its carer", async () => {
    assert.match((await ask(page, { Drug: "morphine", "Carer or phone": "amina" })).join("\n"), /^.*P-3.*1 mg.*$/);
    await screenshot(page, "question");
    assert.deepEqual(await ask(page, { Drug: "morphine", Until: "2020-01-01T00:00" }), []);
  });
});
