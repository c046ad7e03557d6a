// A short mission, from its first list to its handover, with the server destroyed in the middle.
import assert from "node:assert/strict";
import { test } from "node:test";
import { screenshot } from "./browser.js";
import { printedSummary, shownPhoto, takePhoto } from "./papers.js";
import { Phone } from "./phone.js";
import { Site, eventually } from "./site.js";

await test("a mission runs from its first list to its handover", async (t) => {
  const site = await Site.found();
  /** @type {Phone[]} */
  const phones = [];
  t.after(() => Promise.all([site.stop(), ...phones.map((phone) => phone.close())]));
  /**
   * @param {string} name
   * @param {string} carer
   */
  async function enrol(name, carer) {
    const phone = await Phone.enrol(site, { name, carer });
    phones.push(phone);
    return phone;
  }
  const red = await enrol("red", "Nurse Okafor");
  const blue = await enrol("blue", "Dr Haddad");
  const green = await enrol("green", "Nurse Lin");
  const status = () => JSON.parse(site.run("status", "--json"));
  let photo = "";

  await t.test("patients are brought in", async () => {
    const body = { name: "Amina Yusuf", sex: "female", age: "34", ward: "A", complaint: "Crush injury, left leg" };
    await site.api("writes", { type: "patient", key: "P-1", kind: "register", body });
  });

  await t.test("care is recorded, and a photo is shrunk and shown on another phone", async () => {
    await red.openChart("P-1");
    await red.record("Allergy", { "Allergic to": "penicillin", Reaction: "rash" });
    await red.record("Vitals", { Pulse: "88" });
    await red.record("Dose", { Drug: "morphine", "Amount, with its unit": "5 mg" });
    await red.record("Surgery", { Procedure: "Debridement", Findings: "Muscle viable" });
    await takePhoto(red, "Left shin");
    photo = await shownPhoto(red, "Left shin");
    assert.ok(photo.length > 150_000 && photo.length <= 300_000, `the photo takes ${photo.length} bytes`);
    await blue.openChart("P-1");
    assert.equal(await shownPhoto(blue, "Left shin"), photo);
    await screenshot(blue.page, "photo-chart");
    await eventually(() => assert.equal(status().unsafe, 0));
  });

  await t.test("with the server destroyed, a patient leaves with a summary that says what it may lack", async () => {
    await site.destroy();
    await red.sees("No server");
    await red.record("Note", { Note: "Needs a skin graft, which we cannot do." });
    await red.record("Discharge", { Transferred: true, "Where to": "District hospital" });
    const paper = await printedSummary(red);
    for (const words of [
      /Ridgeback[^]*Referral summary[^]*Amina Yusuf[^]*P-1/,
      /Allergic to penicillin \(rash\)/,
      /No server: this chart is as of/,
      /2 records on this paper may be only on the phone that made it/,
      /District hospital[^]*Debridement[^]*morphine 5 mg[^]*88[^]*skin graft/i,
    ])
      assert.match(paper, words);
    assert.doesNotMatch(paper, /Print/);
  });

  await t.test("after the rebuild, the photo is shown on a phone that never showed it", async () => {
    await site.serve("--kit", site.kit);
    await eventually(() => assert.equal(status().state, "whole"));
    await green.openChart("P-1");
    assert.equal(await shownPhoto(green, "Left shin"), photo);
  });

  assert.deepEqual(
    phones.flatMap((phone) => phone.errors),
    [],
  );
});
