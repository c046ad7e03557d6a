// Every form and setting of the phone app, on a site of two phones.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { binary, eventually, Site } from "./site.js";

const number = "Donation number, then the boxed character";
const amount = "Amount, with its unit";

test("a shift on the ward", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => a.close());
  const b = await Phone.enrol(site, { name: "phone-1", carer: "Ben", ward: "B" });
  t.after(() => b.close());

  await t.test("each kind of care reaches the server as it was typed", async () => {
    await a.record("Register", { Wristband: "P-1", Name: "Zoë 李", Age: "34", Female: true });
    await a.record("Vitals", { Pulse: "118", "Temperature °C": "38.5" });
    await a.record("Surgery", { Procedure: "Laparotomy", Left: true, "Packs left in": "2" });
    await a.record("Add", { "To add": "Packs out" });
    await a.record("Dose", { Drug: "morphine", [amount]: "5 mg", "Not given": true, "If not, why": "asleep" });
    await a.press("Amina");
    await a.fill({ "Someone else": "Dara" });
    await a.press("Continue");
    await a.press("Note");
    await a.page.getByText("Done earlier, or by someone else").click();
    await a.fill({ Note: "From paper", When: "2026-03-01T02:56", "By whom": "Eli" });
    await a.press("Record");
    await eventually(() => assert.equal(site.events().length, 6));
    const events = site.events();
    const stay = events[0].id;
    assert.deepEqual(
      events.map(({ body }) => body),
      [
        { name: "Zoë 李", ward: "A", sex: "female", age: "34", admit: true, by: "Amina", stay: "new" },
        { pulse: 118, temp: 38.5, urgent: true, by: "Amina", stay },
        { procedure: "Laparotomy", side: "left", packs_left: 2, by: "Amina", stay },
        { findings: "Packs out", addendum_to: events[2].id, by: "Amina", stay },
        { drug: "morphine", dose: "5 mg", reason: "asleep", given: false, by: "Amina", stay },
        { text: "From paper", at: new Date("2026-03-01T02:56").getTime(), by: "Eli", recorder: "Dara", stay },
      ],
    );
  });

  await t.test("on two phones nothing is called saved", async () => {
    await eventually(async () => assert.deepEqual(await a.states(), Array(6).fill("Sending")));
  });

  await t.test("the details form writes only what was changed", async () => {
    await a.record("Details", { Age: "35" });
    await eventually(() =>
      assert.deepEqual(site.events().at(-1).body, { age: "35", by: "Dara", stay: site.events()[0].id }),
    );
  });

  await t.test("an open form tells of a dose that someone else has just given", async () => {
    await a.record("Order", { Drug: "ketamine", IV: true, Once: true, [amount]: "20 mg" });
    await a.press("Give");
    await b.openChart("P-1");
    await b.record("Give", {});
    await a.sees("Just in: Given: ketamine 20 mg IV (phone-1)");
    await a.page.goBack();
  });

  await t.test("a dose long before its time draws a warning", async () => {
    await a.record("Order", {
      Drug: "cefazolin",
      IV: true,
      Scheduled: true,
      [amount]: "2 g",
      "Every how many hours": "8",
    });
    await a.record("Give", {});
    await a.record("Give", {}, "This dose is early.");
    await a.record("Stop", { Why: "Rash" });
    await a.button("Give").waitFor({ state: "detached" });
  });

  await t.test("an unknown patient is merged, and a correction undoes it", async () => {
    await a.press("Ward");
    await a.record("Unknown patient", { Complaint: "Head injury" });
    await a.press("Merge");
    await a.fill({ "The wristband that stays": "p-1" });
    await a.press("Compare");
    await a.sees("Zoë 李");
    await a.press("Record");
    await a.sees("One patient with several wristbands");
    await a.press("Ward");
    await a.sees("1 patient");
    await a.openChart("P-1");
    await a.record("Correct", { "What was wrong": "Not her" });
    await a.page.locator("s", { hasText: "Merged U-" }).waitFor();
    await a.press("Ward");
    await a.sees("2 patients");
  });

  await t.test("a mistyped donation number is refused, and a scan is taken", async () => {
    await a.press("Blood");
    await a.press("Receive");
    await a.fill({ [number]: "G123498654327 H", "Product code": "E0336V00", "O-": true, "Red cells": true });
    await a.press("Record");
    await a.sees("The number does not match its check character");
    await a.fill({ [number]: "=G12349865432100" });
    await a.press("Record");
    await a.press("Receive");
    await a.fill({ [number]: "=G12349865432100", "O-": true, "Red cells": true });
    await a.press("Record");
    await a.sees("(O- red cells) was received already");
    await a.page.goBack();
    await a.press("Throw it away");
    await a.press(/G123498654321-E0336V00/);
    await a.record("Hand over", { "To whom, or where": "Theatre" });
    await a.sees(/Out · Theatre · since/);
  });

  await t.test("a patient who moves takes their chart to the other ward's board", async () => {
    await a.openChart("P-1");
    await a.record("Move", { Ward: "B", Bed: "7" });
    await b.press("More");
    await eventually(async () => {
      await b.press("Ward");
      assert.match(await b.page.locator("#screen").innerText(), /Zoë 李\s+Bed 7/);
    });
    await b.press("More");
    await b.press("Handover sheet");
    await b.sees(/Vitals: pulse 118/);
    await b.openChart("P-1");
    await b.press("Discharge");
    await b.fill({ Home: true });
    await b.press("Record");
    // `sees` would take this form's "long-term rehabilitation" for jargon.
    await b.page.getByText("Packs left in: 2. Nobody has recorded the removal.").waitFor();
    await b.goOn();
    await b.page.locator("#screen form").waitFor({ state: "detached" });
    await b.press("Ward");
    await b.sees("Nobody is on this board.");
  });

  await t.test("vitals that were copied from paper show when they were taken", async () => {
    await b.openChart("P-1");
    await b.press("Vitals");
    await b.page.getByText("Done earlier, or by someone else").click();
    await b.fill({ "Last stay's paperwork": true, "Breaths a minute": "22", When: "2020-03-01T02:56" });
    await b.press("Record");
    await b.sees("; resp 22 (1 Mar 2020 02:56)");
    await b.sees("1 Mar 2020 02:56 (written ");
    await b.press("Ward");
  });

  await t.test("an outside system's expiry and interval are shown though they are not understood", async () => {
    const [order, receipt] = [
      { drug: "cefazolin", every_h: "q8h" },
      { group: "A+", expires: "01/02/2020" },
    ];
    await Promise.all([
      site.api("writes", { type: "patient", key: "P-7", kind: "drug_order", body: order }),
      site.api("writes", { type: "blood_unit", key: "G7", kind: "blood_receive", body: receipt }),
    ]);
    await a.press("Blood");
    await a.sees("MAY HAVE EXPIRED: “01/02/2020” was not understood");
    await a.openChart("P-7");
    await a.record("Give", { [amount]: "2 g" });
    await a.sees(/Last given .* may repeat: “q8h” was not understood/);
    await a.record("Discharge", { Home: true });
  });

  await t.test("a scanner's Enter moves on, and a time in the future draws a warning", async () => {
    await b.press("Register");
    await b.page.getByLabel("Wristband").focus();
    await b.page.keyboard.type("..\nImani\n");
    await b.page.getByText("Done earlier, or by someone else").click();
    await b.fill({ When: "2999-03-01T02:56" });
    await b.press("Record");
    await b.sees("is in the future");
    await b.goOn();
    await eventually(() => assert.equal(site.events().find(({ key }) => key === "..")?.body.name, "Imani"));
  });

  await t.test("the lock hides the records from a wrong PIN", async () => {
    await a.press("More");
    await a.press("Lock");
    await a.enterPin("Enter the PIN", "1111");
    await a.sees("Wrong PIN");
    assert.equal(await a.page.locator("#app").isVisible(), false);
    await a.enterPin("Wrong PIN");
  });

  await t.test("a used invitation is refused, with the reason", async () => {
    const link = site.run("invite", "--name", "phone-2");
    execFileSync(binary, ["phone", "join", "--data", join(site.folder, "phone-2"), link]);
    const late = await Phone.blank(site, "late");
    t.after(() => late.close());
    await late.openSlip(link);
    await late.press("Join");
    await late.sees(/refused this phone.*used/);
  });

  await t.test("a revoked phone is told so", async () => {
    site.run("revoke", "phone", "phone-1");
    await b.sees("The server turns this phone away.");
  });

  await t.test("an always-on device raises the alarm when the server goes silent", async () => {
    await a.page.getByLabel("Always on").check();
    await site.destroy();
    await a.sees("The server has gone silent.");
    await a.press("Silence");
    await a.page.locator("#alarm div").waitFor({ state: "detached" });
  });

  await t.test("a replacement at a new address is found once it is typed in, and remembered", async () => {
    site.url = "";
    await site.serve("--kit", site.kit);
    await a.press("The server has a new address");
    await a.fill({ "The address on the server's screen": new URL(site.url).host });
    await a.press("Look there");
    await eventually(() => assert.match(site.run("export", "--partial"), /Laparotomy/));
    await a.reload();
    await a.press("More");
    await a.sees(/^Connected$/);
  });

  assert.deepEqual([...a.errors, ...b.errors], []);
});
