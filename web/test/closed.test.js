// A phone is closed while its ward changes. The steps follow on from each other.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { checkedWithServer, commandLinePhone, load, phonesWard, serversWard } from "./ward.js";

/**
 * @param {string} key
 * @param {string} kind
 * @param {object} body
 */
const line = (key, kind, body) => JSON.stringify({ type: "patient", key, kind, body });

test("a phone that was closed shows the server's ward, or says what it lacks", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const writer = await commandLinePhone(site, "writer");
  t.after(() => writer.kill());
  await load(site, writer.stdin, [
    line("P-1", "register", { name: "Imani Okoro", ward: "A" }),
    line("P-2", "register", { name: "Tomas Reyes", ward: "A" }),
    line("P-3", "register", { name: "Lena Novak", ward: "B" }),
    line("P-4", "register", { name: "Omar Haddad", ward: "B" }),
  ]);
  const phone = await Phone.enrol(site, { name: "browser", carer: "Amina" });
  t.after(() => phone.close());
  await phone.sees("2 patients");

  await t.test("it catches up on what it missed", async () => {
    await phone.page.goto("about:blank");
    await phone.native?.kill();
    await load(site, writer.stdin, [
      line("P-1", "allergy", { substance: "penicillin" }),
      line("P-2", "discharge", { outcome: "home" }),
      line("P-3", "triage", { category: "red" }),
      line("P-3", "move", { ward: "A", bed: 4 }),
      line("P-4", "allergy", { substance: "latex" }),
      ...Array.from({ length: 3000 }, (_, n) => line("P-1", "note", { text: `Note ${n}` })),
    ]);
    const want = await serversWard(site, "A");
    await phone.page.goto((await phone.native?.start())?.url ?? site.url);
    await phone.enterPin();
    /** @type {string[]} */
    const silentlyWrong = [];
    await eventually(async () => {
      const { shown, lacks } = await phonesWard(phone);
      if (shown !== want.shown && lacks === "") silentlyWrong.push(shown);
      assert.deepEqual([shown, lacks], [want.shown, ""]);
    });
    assert.deepEqual(silentlyWrong, []);
    await phone.sees("Allergic to penicillin");
    await phone.sees("Lena Novak");
    assert.equal((await phonesWard(phone, "handover")).shown, want.shown);
  });

  await t.test("with no server, its lists say so, and another ward's patient has their allergy", async () => {
    await checkedWithServer(phone); // other wards' charts come after its own
    await site.destroy();
    await phone.sees("No server: anything written on other phones");
    await phone.openChart("P-4");
    await phone.sees("Allergic to latex");
  });
});

test("a board that has not been checked does not say that it is empty", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "browser", carer: "Amina" });
  t.after(() => phone.close());
  await phone.sees("Nobody is on this board.");
  await site.destroy();
  await phone.reload();
  await phone.sees("This phone has nothing to show here.");
  assert.doesNotMatch(await phone.page.innerText("body"), /Nobody/);
});
