// A mass casualty: wristbands, intake on one screen, the queues and the free beds.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { assertFits, switchLanguage } from "./wording.js";

test("a mass casualty", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const [gate, ward] = await Promise.all([
    Phone.enrol(site, { name: "gate", carer: "Amina", ward: "Triage" }),
    Phone.enrol(site, { name: "ward", carer: "Bea", ward: "A" }),
  ]);
  t.after(() => Promise.all([gate.close(), ward.close()]));
  const beds = join(site.folder, "beds.txt");
  writeFileSync(beds, "A: 1-3");
  site.run("setting", "beds", beds);
  /** @param {string} key */
  const kindsOf = (key) => site.events().flatMap((event) => (event.key === key ? [event.kind] : []));
  /** @type {(phone: Phone, queue: string, keys: string[]) => Promise<void>} */
  const queueIs = (phone, queue, keys) =>
    eventually(async () => {
      const lines = await phone.page.locator(`.${queue} .row strong + small`).allInnerTexts();
      assert.deepEqual(
        lines.map((line) => line.split(" · ")[0]),
        keys,
      );
    });
  /** @type {(wristband: string, colour: string, more?: Record<string, string | true>) => Promise<void>} */
  const takeIn = async (wristband, colour, more) => {
    await gate.fill({ Wristband: wristband, ...more });
    await gate.press(colour);
    await gate.sees(`Last recorded: ${wristband}`);
  };
  const printed = "U-GYVB-89VP";

  await t.test("a printed wristband is scanned, registered and triaged in three taps from the board", async () => {
    await ward.page.evaluate(() => (window.print = () => {}));
    await ward.press("Mass casualty");
    await ward.press("Print wristbands");
    const numbers = new Set();
    for (const n of [7, 70]) {
      await ward.press(`Print ${n} wristbands`);
      await ward.page
        .locator(".band")
        .nth(n - 1)
        .waitFor();
      for (const band of await ward.page.locator(".band").allInnerTexts()) numbers.add(band);
    }
    assert.equal(numbers.size, 77);
    await assertFits(ward.page, "en-wristbands");
    const pdf = await ward.page.pdf({ preferCSSPageSize: true });
    assert.equal(pdf.toString("latin1").match(/\/Type \/Page\b/g)?.length, 10);
    // The camera sees one still picture, so the band that it is shown has a fixed number, to make every run alike.
    await ward.page.evaluate(`import("/app/screens/wristbands.js").then(({ band }) =>
      document.querySelector(".bands").replaceChildren(band({ key: "${printed}" })))`);
    const picture = await ward.page.locator(".band svg").screenshot();

    await gate.press("Mass casualty");
    await gate.scan(`data:image/png;base64,${picture.toString("base64")}`);
    await eventually(async () => assert.equal(await gate.page.getByLabel("Wristband").inputValue(), printed));
    await gate.press("Yellow");
    await gate.sees(`Last recorded: ${printed}`);
    await eventually(() => assert.deepEqual(kindsOf(printed), ["register", "triage"]));

    await ward.press("Find");
    await ward.scan(`data:image/png;base64,${picture.toString("base64")}`);
    await ward.page.locator(".heading", { hasText: printed }).waitFor();
  });

  await t.test("no wristband records nothing, a double tap records once, and one in use draws a warning", async () => {
    await gate.press("Red");
    await gate.sees("Scan or type a wristband first.");
    await gate.press("Make up a number");
    await eventually(async () => assert.notEqual(await gate.page.getByLabel("Wristband").inputValue(), ""));
    await gate.page.getByLabel("Wristband").press("End");
    await gate.page.keyboard.type("M-1"); // a wristband is found after all, and scanned
    assert.equal(await gate.page.getByLabel("Wristband").inputValue(), "M-1");
    await gate.fill({ Wristband: "M-1", Complaint: "open femur", "Needs theatre": true });
    await gate.button("Yellow").dblclick();
    await gate.sees("Last recorded: M-1");
    await takeIn("M-2", "Green", { "Needs theatre": true });
    await gate.page.getByLabel("Wristband").pressSequentially("m-2\nm-2\n"); // a scanner that fires twice
    await gate.press("Red");
    await gate.sees(/M-2 already belongs to.*Triage is now green · arrived/);
    await assertFits(gate.page, "en-taken");
    await gate.press("Same patient: record red");
    await eventually(() => assert.deepEqual(kindsOf("M-2"), ["register", "triage", "task", "triage"]));
    assert.deepEqual(kindsOf("M-1"), ["register", "triage", "task"]);
  });

  await t.test("another ward sees the queues, and taking a patient fills a bed", async () => {
    await ward.reload();
    await ward.press("Queues and beds");
    await queueIs(ward, "waiting", ["M-2", printed, "M-1"]);
    await queueIs(ward, "theatre", ["M-2", "M-1"]);
    await ward.sees("Ward A: 3 free of 3");
    await ward.press(new RegExp(printed));
    await ward.record("Move", { Ward: "A", Bed: "2" });
    await ward.record("Needs theatre", { "For what": "washout" });
    await gate.press("Back");
    await gate.press("Queues and beds");
    await gate.sees("Ward A: 2 free of 3");
    await queueIs(gate, "waiting", ["M-2", "M-1"]);
    await queueIs(gate, "theatre", ["M-2", "M-1", printed]);
    const body = { ward: "Triage", name: "سامي", at: Date.now() - 3 * 3_600_000 };
    await site.api("writes", { type: "patient", key: "M-0", kind: "register", body });
    await gate.sees("Waiting for 3 hours");
  });

  await t.test("a long board shows the rest of its patients as it is scrolled", async () => {
    for (let bed = 10; bed < 40; bed++)
      await site.api("writes", { type: "patient", key: `L-${bed}`, kind: "register", body: { ward: "A", bed } });
    await ward.press("Ward");
    await ward.sees("31 patients");
    await eventually(async () => {
      await ward.page.locator("#screen").evaluate((screen) => screen.scrollTo(0, screen.scrollHeight));
      assert.equal(await ward.page.locator(".row").count(), 31);
    });
  });

  await t.test("it goes on with no server, in English, Ukrainian and Arabic", async () => {
    await site.stop();
    await gate.sees(/No server/);
    const waiting = ["M-2", "M-0", "M-1"];
    for (const tag of ["en", "uk", "ar"]) {
      const say = await switchLanguage(gate, tag);
      await gate.press(say("tabs.ward"));
      await gate.button(say("surge.intake")).waitFor();
      await assertFits(gate.page, `${tag}-surge-board`);
      await gate.press(say("surge.intake"));
      await gate.press(say("surge.no_wristband"));
      await gate.page.locator("footer .caution").waitFor();
      waiting.push(await gate.page.getByLabel(say("register.wristband")).inputValue());
      await assertFits(gate.page, `${tag}-intake`);
      await gate.page.locator(".colours [data-category=green]").click();
      await gate.page.locator("[role=status] .row").waitFor();
      await gate.press(say("tabs.back"));
      await gate.press(say("surge.overview"));
      await queueIs(gate, "waiting", waiting);
      await assertFits(gate.page, `${tag}-overview`);
      await gate.page.locator(".waiting").evaluate((section) => section.scrollIntoView());
      await assertFits(gate.page, `${tag}-waiting`);
    }
    assert.deepEqual([...gate.errors, ...ward.errors], []);
  });
});

test("a change of ward reaches an intake that is open", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const gate = await Phone.enrol(site, { name: "gate", carer: "Amina", ward: "B" });
  t.after(() => gate.close());
  await gate.press("Mass casualty");
  site.run("ward", "gate", "A");
  const ward = `import("/app/engine.js").then(({ call }) => call("status")).then(({ ward }) => ward)`;
  await eventually(async () => assert.equal(await gate.page.evaluate(ward), "A"));
  await gate.fill({ Wristband: "P-1" });
  await gate.press("Red");
  await eventually(() => assert.equal(site.events().find(({ kind }) => kind === "register")?.body.ward, "A"));
});
