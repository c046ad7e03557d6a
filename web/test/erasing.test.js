// What is left in a browser's files once the app has deleted it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { storedKeys, storedText } from "./stored.js";

const name = "Zxqvwy";

test("a revoked phone", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  /** @param {string} colour */
  async function enrol(colour) {
    const phone = await Phone.enrol(site, { name: colour, carer: "Amina" });
    t.after(() => phone.close());
    return phone;
  }
  const red = await enrol("red");
  for (const colour of ["blue", "green", "white"]) await enrol(colour);
  await red.record("Register", { Wristband: "P-1", Name: name });
  await eventually(() => assert.equal(site.events().length, 1));
  // A saved record leaves the outbox, and its chart is stored only some seconds later.
  await eventually(async () => assert.deepEqual(await red.states(), ["Saved"]));
  await eventually(async () => assert.ok((await storedText(red.page)).includes(name)));
  const keys = await storedKeys(red.page);

  await t.test("had its records encrypted, under keys that were in the browser's files", () => {
    assert.deepEqual(red.filesWith(new RegExp(name)), []);
    assert.equal(keys.length, 2);
    for (const key of keys) assert.notDeepEqual(red.filesWithBytes(key), []);
  });

  site.run("revoke", "phone", "red");

  await t.test("deletes its records", () =>
    eventually(async () => assert.ok(!(await storedText(red.page)).includes(name))),
  );

  await t.test("has neither them nor their keys in any of the browser's files", async () => {
    await red.restart();
    await eventually(() => keys.forEach((key) => assert.deepEqual(red.filesWithBytes(key), [])));
    assert.deepEqual(red.filesWith(new RegExp(name)), []);
  });
});
