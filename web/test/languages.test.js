// The app in other languages than English, and a site's own translations.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits, drawnOrder, messages, switchLanguage } from "./wording.js";

test("languages", async (t) => {
  const site = await Site.found();
  t.after(() => site.stop());
  const phone = await Phone.blank(site, "A-1");
  t.after(() => phone.close());
  const ar = messages("ar");

  await t.test("a phone joins in Arabic", async () => {
    await phone.openSlip(site.run("invite", "--name", "A-1", "--ward", "A"));
    await phone.press("العربية");
    await phone.sees(ar("join.title"));
    await phone.sees(ar("language.notice"));
    await screenshot(phone.page, "ar-join");
    await phone.press(ar("join.join"));
    await phone.enterPin(ar("lock.choose"));
    await phone.enterPin(ar("lock.again"));
    await phone.fill({ [ar("carer.name")]: "ليلى" });
    await phone.press(ar("carer.continue"));
    assert.equal(await phone.page.getAttribute("html", "dir"), "rtl");
  });

  /** @type {(form: string, fields: Record<string, string | true>) => Promise<void>} */
  const record = async (form, fields) => {
    await phone.press(ar(form));
    await phone.fill(Object.fromEntries(Object.entries(fields).map(([key, value]) => [ar(key), value])));
    await screenshot(phone.page, `ar-${form}`);
    await phone.press(ar("form.record"));
    await phone.page.locator("#screen form").waitFor({ state: "detached" });
  };

  await t.test("what is typed in Arabic is stored as codes and numbers, and is never drawn backwards", async () => {
    await record("register.title", {
      "register.wristband": "12-A",
      "register.name": "أحمد خليل",
      "register.age": "30-40",
      "register.complaint": "حروق 10-15% بعد انفجار 10→5",
      "term.sex.male": true,
      "O-": true,
    });
    await record("chart.vitals", { "care.systolic": "١٢٠", "care.diastolic": "80", "care.temp": "37,5" });
    await record("chart.order", {
      "drugs.drug": "morphine",
      "term.route.IV": true,
      "term.shape.once": true,
      "drugs.amount": "2.5 mg",
    });
    await phone.sees(ar("drugs.give"));
    for (const text of ["12-A", "30-40", "10-15%", "10→5", "O-", "120/80", "2.5 mg"])
      assert.deepEqual(await drawnOrder(phone.page, text), [text]);
    await screenshot(phone.page, "ar-chart");
    await eventually(() => {
      const bodies = Object.fromEntries(site.events().map(({ kind, body }) => [kind, body]));
      const { register, vitals, drug_order } = bodies;
      assert.deepEqual([register.sex, vitals.systolic, vitals.temp, drug_order.route], ["male", 120, 37.5, "IV"]);
    });
  });

  await t.test("a bad file is refused with its cause, and a site corrects one language and adds another", async () => {
    const file = join(site.folder, "messages.json");
    writeFileSync(file, JSON.stringify({ "patient.allergic": "Allergique" }));
    assert.throws(
      () => site.run("setting", "language", "fr", file),
      /"patient.allergic": it leaves out \{substances\}/,
    );
    writeFileSync(file, site.run("setting", "language", "fr").replace('"Verrouiller"', '"Fermer <b>à clé</b>"'));
    site.run("setting", "language", "fr", file);

    const page = await openConsole(site);
    await press(page, "Patients");
    await page.getByText("Correct or add a language").click();
    await page.getByLabel("The language's tag").fill("sw");
    const swahili = {
      "language.name": "Kiswahili",
      "board.patients": "{n, plural, one {Mgonjwa #} other {Wagonjwa #}}",
    };
    writeFileSync(file, JSON.stringify(swahili));
    await page.getByLabel("The edited file").setInputFiles(file);
    await press(page, "Load the messages");
    await page.getByText("Each phone will have these messages").waitFor();
    await page.context().close();
    await phone.page.locator("#screen .heading").waitFor({ state: "detached" }); // the app has gone back to its board
    await eventually(async () => {
      await phone.press(ar("tabs.more"));
      await phone.button("Kiswahili").waitFor({ timeout: 2000 });
    });
  });

  await t.test("with no server, every language opens, fits a phone, and shows no key", async () => {
    await site.destroy();
    await phone.page.reload();
    await phone.enterPin(ar("lock.enter"));
    for (const tag of ["ar", "uk", "es", "fr"]) {
      const say = await switchLanguage(phone, tag);
      await assertFits(phone.page, `${tag}-more`);
      await phone.press(say("tabs.ward"));
      await phone.sees(/12-A/);
      await assertFits(phone.page, `${tag}-board`);
      await phone.press(/12-A/);
      await phone.sees(say("history.title"));
      await assertFits(phone.page, `${tag}-chart-offline`);
      for (const form of ["triage", "vitals", "order", "transfuse", "surgery", "discharge", "details"]) {
        await phone.press(say(`chart.${form}`));
        await phone.button(say("form.record")).waitFor();
        await assertFits(phone.page, `${tag}-${form}`);
        await phone.press(say("tabs.back"));
      }
    }
    await phone.press("Plus");
    await phone.sees("Fermer <b>à clé</b>");
    await phone.press("Kiswahili");
    await phone.press("Ward");
    await phone.sees("Mgonjwa 1");
  });

  await t.test("a rebuilt server has the site's translations", async () => {
    await site.serve("--kit", site.kit);
    await eventually(async () => assert.equal((await site.api("languages/sw"))["language.name"], "Kiswahili"));
    assert.deepEqual(phone.errors, []);
  });
});
