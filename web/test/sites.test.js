// A phone that was trained on a practice site goes to work at a real one, at the same address. The steps follow on.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { measure, screenshot, trust } from "./browser.js";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { checkedWithServer } from "./ward.js";

test("from a practice site to a real one", async (t) => {
  const practice = await Site.found("--practice");
  const real = new Site();
  t.after(() => Promise.all([practice.destroy(), real.destroy()]));
  const phone = await Phone.enrol(practice, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  const mark = "PRACTICE: Ridgeback · Not for real patients";
  const bar = () => phone.page.innerText("#site");
  /** @param {string} name */
  const shot = (name) => screenshot(phone.page, name);

  await t.test("a practice site is marked on every screen, with or without a server", async () => {
    await practice.stop();
    await phone.record("Register", { Wristband: "T-1", Name: "Dummy" });
    assert.equal(await bar(), mark);
    await shot("practice");
    await phone.page.reload();
    await phone.sees("Enter the PIN");
    assert.equal(await bar(), mark);
  });

  await t.test("the real site's slip is offered, behind the PIN, and says what is left unsent", async () => {
    real.url = practice.url;
    real.run("init", "--kit", real.kit, "--name", "Vale");
    await real.serve();
    await real.saveAuthority();
    trust(phone.home, real.authority);
    await phone.restart();
    await phone.openSlip(real.run("invite", "--name", "red", "--ward", "A"));
    await phone.sees("This slip is for Vale");
    await phone.sees("1 record not saved yet");
    await shot("slip");
    await phone.press("Join Vale");
    await phone.press("Join");
    await phone.enterPin();
    assert.equal(await bar(), "Vale");
    await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
    await eventually(() =>
      assert.deepEqual(
        real.events().map((e) => e.key),
        ["P-1"],
      ),
    );
  });

  await t.test("a slip of the site that it is in changes nothing", async () => {
    await phone.openSlip(real.run("invite", "--name", "other"));
    await phone.sees("This phone has already joined Vale");
    await phone.press("Stay in Vale");
  });

  await t.test("what was unsent goes to its own site when the phone goes back", async () => {
    await real.stop();
    await practice.serve();
    await phone.press("More");
    await shot("more");
    await phone.press("Sites");
    await phone.sees("Sites that it has left");
    await shot("sites");
    await phone.press(/Go back to PRACTICE: Ridgeback/);
    await phone.enterPin();
    await eventually(() =>
      assert.deepEqual(
        practice.events().map((e) => e.key),
        ["T-1"],
      ),
    );
    await phone.sees("1 record for Vale not saved yet");
  });

  await t.test("the Join screen can be read, keeps its camera after a wrong code, and can be left", async () => {
    await phone.press("More");
    await phone.press("Sites");
    await phone.press("Join another site");
    await phone.page.getByLabel("Invitation link").fill(`${practice.url}/ca.crt`);
    await phone.press("Join");
    await phone.sees("Not a join link");
    await shot("join");
    const colours = await measure(phone.button("Scan the code"), (button) => {
      const style = button.ownerDocument.defaultView?.getComputedStyle(button);
      return [style?.color, style?.backgroundColor];
    });
    assert.notEqual(colours[0], colours[1]);
    await phone.press("Go back to Vale");
    await phone.enterPin();
    await phone.sees("Casualty");
    assert.deepEqual(phone.errors, []);
  });
});

test("a join that seemed to fail does not keep the phone from another site's slip", async (t) => {
  const practice = await Site.found("--practice");
  const real = await Site.found("--name", "Vale");
  t.after(() => Promise.all([practice.destroy(), real.destroy()]));
  trust(join(practice.folder, "red"), real.authority);
  const phone = await Phone.blank(practice, "red");
  t.after(() => phone.close());
  await phone.openSlip(practice.run("invite", "--name", "red"));
  await phone.sees("This invitation works once");
  // The engine's join goes through, and the page hears that it failed, as after a timeout.
  await phone.page.evaluate(
    `import("/app/engine.js").then(({ call }) => call("join", document.querySelector("input").value))`,
  );
  await practice.stop();

  await phone.page.getByLabel("Invitation link").fill(real.run("invite", "--name", "red", "--ward", "A"));
  await phone.press("Join");
  await phone.settleIn("Amina");
  assert.equal(await phone.page.innerText("#site"), "Vale");
  assert.equal(
    await phone.page.evaluate(`import("/app/engine.js").then(async ({ call }) => (await call("status")).ward)`),
    "A",
  );
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
  await eventually(() => assert.equal(real.events()[0].key, "P-1"));

  await t.test("a store that has another site's name loses it, and says so", async () => {
    await phone.page.evaluate(`import("/app/settings.js").then(({ change, settings }) => {
      const { store, sites } = settings();
      change({ store: "lifeboat", sites: { lifeboat: sites[store] } });
    })`);
    await phone.reload();
    await phone.sees("This phone is NOT in Vale");
    await practice.serve();
    await phone.reload();
    await phone.sees("Not for real patients");
  });
});

test("a second site can be joined while the first site's server is on", async (t) => {
  const [first, second] = await Promise.all([Site.found(), Site.found()]);
  t.after(() => Promise.all([first.destroy(), second.destroy()]));
  const phone = await Phone.enrol(first, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  trust(phone.home, second.authority);
  await phone.restart();
  for (const button of ["More", "Sites", "Join another site"]) await phone.press(button);
  await phone.page.getByLabel("Invitation link").fill(second.run("invite", "--name", "blue", "--ward", "A"));
  await phone.press("Join");
  await phone.enterPin();
  await checkedWithServer(phone);
  await phone.record("Register", { Wristband: "P-1", Name: "Casualty" });
  await eventually(() => assert.equal(second.events().length, 1));
});
