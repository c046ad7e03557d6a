// A phone has far less storage free than its browser says, and the site takes more pictures than would fit in it.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";
import { Storage } from "./storage.js";
import { commandLinePhone, load } from "./ward.js";

const room = 110e6;

/** @param {number} n */
const picture = (n) =>
  JSON.stringify({
    type: "picture",
    key: `scan-${n}`,
    kind: "picture",
    body: { jpeg: randomBytes(3e6).toString("base64") },
  });

test("pictures leave a nearly full phone room for its records", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const status = () => JSON.parse(site.run("status", "--json"));
  const phone = await Phone.blank(site, "tight");
  t.after(() => phone.close());
  const storage = await Storage.limit(phone, site.url, room);
  await phone.join(site.run("invite", "--name", "tight", "--ward", "A"), "Amina");
  await phone.record("Register", { Wristband: "P-1" });
  const writer = await commandLinePhone(site, "writer");
  const others = await Promise.all([1, 2, 3, 4, 5, 6].map((n) => commandLinePhone(site, `roomy-${n}`)));
  t.after(() => [writer, ...others].forEach((each) => each.kill()));

  let taken = 0;
  /**
   * Takes more pictures, waits until they are in shares or the phone has cut back, and then has the phone record a note.
   * @param {number} more
   */
  async function recordAfter(more) {
    for (const last = taken + more; taken < last; taken += 10) {
      await load(
        site,
        writer.stdin,
        Array.from({ length: 10 }, (_, i) => picture(taken + i)),
      );
      await eventually(async () => {
        const cutBack = taken >= 30 && (await storage.used()) < 0.7 * room; // by now its shares would take more
        assert.ok(cutBack || status().if_server_died.pictures_can_lose > 2);
      });
    }
    const text = `after ${taken} pictures`;
    await phone.openChart("P-1");
    await phone.record("Note", { Note: text });
    await eventually(async () => assert.ok(JSON.stringify(await site.api("charts/patient/P-1")).includes(text)));
  }

  await recordAfter(60);
  await phone.reload();
  await recordAfter(10);
  await eventually(async () => assert.ok((await storage.used()) < room - 20e6, "it has filled its storage again"));
  await eventually(() => assert.deepEqual([status().pictures.held, status().pictures.unsafe], [taken, 0]));
});
