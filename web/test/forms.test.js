// A site makes a form of its own, and changes it. Its answers read as they were given, with no server and after a rebuild.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { openConsole, press } from "./operator.js";
import { printedSummary } from "./papers.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits, switchLanguage } from "./wording.js";

test("a site's own forms", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const [red, blue] = await Promise.all([
    Phone.enrol(site, { name: "red", carer: "Amina" }),
    Phone.enrol(site, { name: "blue", carer: "Bea" }),
  ]);
  t.after(() => Promise.all([red.close(), blue.close()]));
  /** @param {Phone} phone */
  const gridOf = (phone) =>
    phone.page
      .locator(".flowsheet tbody tr")
      .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent)));
  /** @type {() => any[]} */
  const forms = () => JSON.parse(site.run("setting", "forms")).entry.map((/** @type {any} */ { resource }) => resource);
  /** @param {object} form */
  function load(form) {
    const file = join(site.folder, "form.json");
    writeFileSync(file, JSON.stringify(form));
    return site.run("setting", "forms", file);
  }
  const bothVersions = [
    ["Stools", "2", "45", "4"],
    ["ORS <b> (litres)", "0.5", "", ""],
    ["Plan", "B", "B", "B"],
    ["ORS <b> (ml)", "", "", "500"],
  ];

  await t.test("one is made in the console, and a phone offers it with no new code", async () => {
    const page = await openConsole(site);
    await press(page, "Patients");
    await page.getByText("Make or change the site's forms").click();
    await press(page, "Make a new form");
    await page.getByLabel("Title").fill("Cholera round");
    await page.getByLabel("It is a grid").check();
    /** @type {[string, string, Record<string, string>][]} */
    const questions = [
      ["Stools", "A whole number", { "Ask again if above": "40" }],
      ["ORS <b>", "A number", { Unit: "ml" }],
      ["Plan", "One of a list", { "The list, one to a line": "A\nB\nC" }],
    ];
    const item = page.locator(".form-editor li").last();
    for (const [i, [text, kind, boxes]] of questions.entries()) {
      if (i > 0) await page.getByRole("button", { name: "Add a question", exact: true }).click();
      await item.getByLabel("Question", { exact: true }).fill(text);
      await item.getByLabel("Its answer").first().selectOption(kind);
      for (const [label, value] of Object.entries(boxes)) await item.getByLabel(label).fill(value);
    }
    await item.getByLabel("It starts with its last answer").check();
    await screenshot(page, "forms-console");
    await press(page, "Save the form");
    await page.getByRole("cell", { name: "Cholera round" }).waitFor();

    const before = forms();
    await page.getByRole("row", { name: "Anaesthetic chart" }).getByRole("button", { name: "Change" }).click();
    await press(page, "Save the form");
    await page.locator(".form-editor").waitFor({ state: "detached" });
    assert.deepEqual(forms(), before, "the editor changes nothing by itself");
    await page.context().close();

    await red.record("Register", { Wristband: "P-1", Name: "Omar Said" });
    await red.press("Forms");
    await red.record("Cholera round", { Stools: "4", "ORS <b> (ml)": "٥٠٠", B: true });
    await red.record("Cholera round", { Stools: "45" }, "this form expects at most 40");
  });

  await t.test("a file's unsupported parts are refused by name, and a change is a new version", async () => {
    const cholera = forms().at(-1);
    const [stools, ors] = cholera.item;
    assert.throws(() => load({ ...cholera, item: [{ ...stools, enableWhen: [{}] }] }), /enableWhen is not supported/);
    ors.extension[0].valueCoding.display = "litres";
    assert.match(load(cholera), /version 2 of "Cholera round"/);
    assert.match(site.run("setting", "forms", "--retire", "birth"), /no longer offers "Birth"/);
    await red.button("Birth").waitFor({ state: "detached" });
    await blue.openChart("P-1");
    await blue.press("Forms");
    await blue.button("Birth").waitFor({ state: "detached" });
    await eventually(async () => assert.equal((await gridOf(blue))[0]?.length, 3));
  });

  await t.test("with no server, each answer reads by its own version, and goes on paper", async () => {
    await site.destroy();
    await blue.sees("No server");
    await blue.press("Cholera round");
    await blue.fill({ Stools: "2.5", "ORS <b> (litres)": "0.5", B: true });
    await blue.press("Record");
    await blue.sees("Stools: give a whole number.");
    await blue.fill({ Stools: "2" });
    await blue.press("Record");
    await eventually(async () => assert.deepEqual(await gridOf(blue), bothVersions));

    await blue.press("Consent");
    await blue.fill({ "Given by the patient": true });
    await blue.press("Record");
    await blue.sees("Consent for: choose at least one.");
    await blue.fill({ Amputation: true, Transfusion: true });
    await blue.press("Record");
    await blue.press("Surgical checklist");
    await blue.page.getByRole("group", { name: "Antibiotic" }).getByLabel("No").check();
    await blue.press("Record");
    await blue.sees("Surgical checklist. Before the incision (Antibiotic given within the hour: no)");
    await assertFits(blue.page, "forms-screen-en");
    await blue.press("Back");
    const paper = await printedSummary(blue);
    assert.match(
      paper,
      /Cholera round\. Stools: 2; ORS <b>: 0\.5 litres[^]*Consent for: Amputation, Transfusion; Decision: Given by/,
    );
    assert.doesNotMatch(paper, /Antibiotic|500 ml/);
  });

  await t.test("the rebuilt server has the forms and their answers", async () => {
    await site.serve("--kit", site.kit);
    await eventually(async () => assert.deepEqual(await gridOf(red), bothVersions));
    assert.deepEqual(
      forms()
        .filter(({ version, status }) => version === "2" || status === "retired")
        .map(({ title }) => title),
      ["Birth", "Cholera round"],
    );
  });

  await t.test("each shipped form fits a phone in every language, and a site can translate its own", async () => {
    const file = join(site.folder, "messages.json");
    for (const [tag, messages] of Object.entries({
      ar: { "term.form.Stools": "البراز" },
      en: { "surge.overview": "Waiting" },
    })) {
      writeFileSync(file, JSON.stringify(messages));
      await eventually(() => site.run("setting", "language", tag, file));
    }
    await red.button("Waiting").waitFor(); // new wording takes the app back to its board, and this is the last
    for (const tag of ["en", "fr", "es", "uk", "ar"]) {
      const say = await switchLanguage(red, tag);
      await red.press(say("tabs.ward"));
      await red.press(/Omar Said/);
      await red.press(say("forms.title"));
      await assertFits(red.page, `forms-screen-${tag}`);
      for (const { id, title } of forms().filter(
        ({ version, status }) => version === "lifeboat-1" && status === "active",
      )) {
        await red.press(say(`term.form.${title}`));
        await assertFits(red.page, `forms-${id}-${tag}`);
        await red.press(say("tabs.back"));
      }
    }
    await red.sees("البراز");
    await red.sees("وافق المريض");
  });

  assert.deepEqual([...red.errors, ...blue.errors], []);
});
