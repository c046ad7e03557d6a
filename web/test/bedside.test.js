// What is quick at the bedside is still checked: a set of drugs, and a result that is typed with no unit.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits } from "./wording.js";

test("order sets, critical limits and the bar of buttons", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const tables = {
    "order-sets":
      "Wound | paracetamol | 1 g | IV | now\nWound | cefazolin | 2 g | IV | now\nWound | morphine | | IV | every 4 h\nWound | ondansetron | 4 mg | IV | once",
    tests: "hb | Blood count | g/L | 70\nTroponin | Heart | ng/L | | 50\npH | Blood gas | | 7.2 | 7.6",
  };
  for (const [name, table] of Object.entries(tables)) {
    writeFileSync(join(site.folder, name), table);
    site.run("setting", name, join(site.folder, name));
  }
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await phone.record("Register", { Wristband: "P-1", Name: "Omar Said", Age: "34" });
  await phone.record("Allergy", { "Allergic to": "cefazolin" });

  await phone.press("Drug set");
  await phone.fill({ Wound: true });
  await phone.page.getByRole("checkbox", { name: "ondansetron" }).uncheck();
  await phone.press("Record");
  await phone.sees(/^morphine: /i);
  await phone.page.getByRole("textbox", { name: "morphine" }).fill("5 mg");
  await phone.press("Record");
  await phone.sees("cefazolin: Allergic to cefazolin.");
  await assertFits(phone.page, "bedside-set");
  await phone.goOn("Mild rash only");
  await eventually(() => {
    const drugs = site.events().filter(({ kind }) => kind.startsWith("drug_"));
    const reasonOf = (/** @type {any} */ body) => body.answers?.find((/** @type {any} */ one) => one.answer)?.answer;
    assert.deepEqual(
      drugs.map(({ kind, body }) => [kind, body.drug, body.dose, reasonOf(body)]),
      [
        ["drug_dose", "paracetamol", "1 g", undefined],
        ["drug_dose", "cefazolin", "2 g", "Mild rash only"],
        ["drug_order", "morphine", "5 mg", undefined],
      ],
    );
  });

  await phone.press("Dose");
  await phone.button(/^Due: morphine/).waitFor();
  await assertFits(phone.page, "bedside-dose");
  await phone.press(/^Due: morphine/);
  await phone.submit();
  await eventually(() => assert.ok(site.events().some(({ body }) => body.drug === "morphine" && body.order)));

  await phone.record("Lab or X-ray", { Heart: true });
  await phone.press("Result");
  await phone.fill({ Troponin: ">٥٠", Haemoglobin: "6 g/dl" });
  await assertFits(phone.page, "bedside-result");
  await phone.press("Record");
  await phone.sees("Haemoglobin could not be checked against its critical limits.");
  await phone.goOn();
  await phone.sees(/A result needs attention now: .*Troponin >50 ng\/L\. Critical: Troponin/);
  assert.equal(await phone.button("Result").count(), 0);

  await phone.record("Lab or X-ray", { Heart: true });
  await phone.press("Result");
  await phone.fill({ Troponin: ">40", "Another test": "haemoglobin", "Its result": "50 g/L" });
  await phone.press("Record");
  await phone.sees("Troponin could not be checked against its critical limits.");
  await phone.goOn();
  await phone.sees(/A result needs attention now: .*Critical: Haemoglobin/);
  await eventually(() => assert.ok(site.events().some(({ body }) => body.test === "hb" && body.result === "50 g/L")));

  await phone.record("Lab or X-ray", { "Blood gas": true });
  await phone.press("Result");
  await phone.fill({ pH: "7.050", Troponin: "6.500" });
  await phone.press("Record");
  await phone.sees("Troponin could not be checked against its critical limits.");
  await phone.goOn();
  await eventually(() => assert.ok(site.events().some(({ body }) => String(body.critical) === "pH")));

  for (const end of [0, 1e6]) {
    await phone.page.locator("#screen").evaluate((screen, top) => screen.scrollTo(0, top), end);
    for (const name of ["Vitals", "Dose"]) {
      const box = await eventually(async () => (await phone.button(name).boundingBox()) ?? assert.fail(name));
      assert.ok(box.y > 0 && box.y + box.height < 780, `${name} needs no scroll`);
    }
  }
  await phone.press("Ward");
  await phone.sees("A critical result has not been acknowledged");
  await eventually(async () => assert.match(JSON.stringify(await site.api("board")), /"kind":"critical"/));
  assert.deepEqual(phone.errors, []);
});
