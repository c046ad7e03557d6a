// The app among servers of other releases, which scripts/other-releases builds.
import assert from "node:assert/strict";
import { basename, join } from "node:path";
import { describe, test } from "node:test";
import { Phone } from "./phone.js";
import { binary, eventually, root, Site } from "./site.js";
/** @import { TestContext } from "node:test" */

/** @param {string} release */
const program = (release) => join(root, "bin", `lifeboat-${release}`);

/** @param {Site} site */
const keys = (site) => site.events().map(({ key }) => key);

/**
 * Founds a site with one program, and enrols a phone that has sent it a record.
 * @param {TestContext} t
 * @param {string} server
 * @param {string} [founder] Another program that makes the kit, which it must be able to read.
 */
async function foundWith(t, server, founder = server) {
  const site = new Site();
  t.after(() => site.destroy());
  site.binary = founder;
  site.run("init", "--kit", site.kit, "--name", "Ridgeback");
  site.binary = server;
  await site.serve();
  await site.saveAuthority();
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  await phone.record("Register", { Wristband: "P-1", Name: "Sent" });
  await eventually(() => assert.deepEqual(keys(site), ["P-1"]));
  return { site, phone };
}

/**
 * Has the browser look for a new service worker, as it does every few minutes, and gives the state of any that it finds.
 * @param {Phone} phone
 */
const lookForWorker = (phone) =>
  phone.page.evaluate(
    "navigator.serviceWorker.ready.then((r) => r.update()).then((r) => r.installing?.state, () => undefined)",
  );

/**
 * Puts a blank server of 0.3.0 at the site's address.
 * @param {Site} site
 * @param {Phone} phone
 */
async function staysAheadOfAnOldServer(site, phone) {
  await site.destroy();
  site.binary = program("0.3.0");
  await site.serve("--kit", site.kit);
  assert.equal(await lookForWorker(phone), undefined);
  await phone.restart();
  await phone.press("More");
  await phone.sees("Send records as a file"); // which 0.3.0 lacks
}

// Each test has its own site, and mostly waits. One after another, they would outlast all the other files.
const concurrency = Math.ceil(Number(process.env.BROWSER_TESTS_AT_ONCE ?? 1) / 4);

await describe("releases", { concurrency }, () => {
  for (const release of ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]) {
    test(`the app of ${release} updates itself, loses nothing, and does not go back`, async (t) => {
      const { site, phone } = await foundWith(t, program(release));
      await site.destroy();
      await phone.press("Ward");
      await phone.record("Register", { Wristband: "P-2", Name: "Unsent" });

      site.binary = binary;
      await site.serve("--kit", site.kit); // a blank server, which cannot finish its rebuild without this phone
      await lookForWorker(phone).catch(() => {}); // the page may restart under the question
      await phone.enterPin();
      await phone.sees("Unsent");
      await eventually(() => assert.deepEqual(keys(site), ["P-1", "P-2"]));

      const worker = "navigator.serviceWorker.ready.then((r) => (r.waiting ?? r.active).scriptURL)";
      await eventually(async () => assert.doesNotMatch(await phone.page.evaluate(worker), /\/sw\.js$/));
      await staysAheadOfAnOldServer(site, phone);
    });
  }

  for (const { from, to } of [
    { from: program("0.7.0"), to: binary },
    { from: binary, to: program("later") },
  ]) {
    test(`a waiting tab of ${basename(from)} does not hold an update back`, async (t) => {
      const { site, phone } = await foundWith(t, from);
      const waiting = await phone.newTab();
      await waiting.sees("Open in another tab");
      await phone.page.bringToFront();
      await site.stop();
      await phone.press("Ward");
      await phone.record("Register", { Wristband: "P-2", Name: "Unsent" });

      site.binary = to;
      await site.serve();
      await lookForWorker(phone).catch(() => {}); // the page may restart under the question
      await phone.enterPin();
      await eventually(() => assert.deepEqual(keys(site), ["P-1", "P-2"]));
    });
  }

  test("an update of the same protocol waits for its user, and loses nothing", async (t) => {
    const { site, phone } = await foundWith(t, binary);
    await site.destroy();
    await phone.press("Ward");
    await phone.record("Register", { Wristband: "P-2", Name: "Unsent" });

    site.binary = program("patched");
    await site.serve("--kit", site.kit);
    await phone.press("More");
    await eventually(async () => {
      await lookForWorker(phone);
      assert.ok(await phone.button("Restart with the update").isVisible());
    });
    await phone.press("Restart with the update");
    await phone.enterPin();
    await phone.sees("Unsent");
    await eventually(() => assert.deepEqual(keys(site), ["P-1", "P-2"]));
  });

  test("an app that was installed from this release does not go back", async (t) => {
    const { site, phone } = await foundWith(t, binary, program("0.3.0"));
    await staysAheadOfAnOldServer(site, phone);
  });

  test("a later protocol at another address updates the app, and loses nothing", async (t) => {
    const { site, phone } = await foundWith(t, binary);
    await site.stop();
    await phone.press("Ward");
    await phone.record("Register", { Wristband: "P-2", Name: "Unsent" });

    site.binary = program("later");
    site.url = "";
    await site.serve();
    await phone.press("More");
    await phone.press("The server has a new address");
    await phone.page.getByLabel("The address on the server's screen").fill(site.url);
    await phone.press("Look there");
    await phone.enterPin();
    await eventually(() => assert.deepEqual(keys(site), ["P-1", "P-2"]));
  });

  test("browsers of 0.7.0 unlock their upgraded server, and are then updated", async (t) => {
    const { site, phone } = await foundWith(t, program("0.7.0"));
    const others = [];
    for (const name of ["blue", "green"]) others.push(await Phone.enrol(site, { name, carer: "Amina" }));
    await eventually(() => assert.ok(!JSON.parse(site.run("status", "--json")).role.key_on_disk));
    for (const other of others) await other.close();
    await site.stop();
    await phone.press("Ward");
    await phone.record("Register", { Wristband: "P-2", Name: "Unsent" });

    site.binary = binary;
    await site.serve();
    await lookForWorker(phone).catch(() => {}); // the page may restart under the question
    await phone.enterPin();
    await eventually(() => assert.match(site.run("export", "--partial"), /P-2/));
  });
});
