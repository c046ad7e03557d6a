// A browser has the last copy of some records, and for a while cannot read it.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { commandLinePhone, load } from "./ward.js";

/** Has each read of a large record fail, but for the filed charts', until `mend()`. */
const failReads = `{
  const { get } = IDBObjectStore.prototype;
  self.failures = 0;
  self.mend = () => void (IDBObjectStore.prototype.get = get);
  IDBObjectStore.prototype.get = function (key) {
    if (this.name !== "large" || this.transaction.db.name.includes("charts")) return get.call(this, key);
    self.failures++;
    throw new DOMException("internal error", "UnknownError");
  };
}`;

test("a browser's failed reads lose nothing", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const phone = await Phone.enrol(site, { name: "red", carer: "Amina" });
  t.after(() => phone.close());
  const [writer, other] = [await commandLinePhone(site, "writer"), await commandLinePhone(site, "other")];
  await phone.record("Register", { Wristband: "P-1" });
  const texts = [1, 2, 3].map((n) => `Note ${n} ${randomBytes(6000).toString("hex")}`);
  const lines = texts.map((text) => JSON.stringify({ type: "patient", key: "P-1", kind: "note", body: { text } }));
  await load(site, writer.stdin, lines);
  await eventually(() => assert.equal(JSON.parse(site.run("status", "--json")).unsafe, 0));
  await phone.sees("Note 3");
  for (const gone of [writer, other]) gone.kill();
  await site.destroy();

  const [engine] = phone.page.workers();
  assert.ok(engine);
  await engine.evaluate(failReads);
  await site.serve("--kit", site.kit);
  await eventually(async () => assert.ok(await engine.evaluate("failures > 0")));
  await engine.evaluate("mend()");
  await eventually(() => {
    const history = site.run("export", "--partial");
    assert.equal(texts.filter((text) => history.includes(text)).length, texts.length);
  });
});
