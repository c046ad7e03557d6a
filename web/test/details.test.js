// Details that two servers took are settled in the app, even if those that it shows are right.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone } from "./phone.js";
import { eventually, Site } from "./site.js";

test("recording the details as they are settles a doubt about their order", async (t) => {
  const site = await Site.found();
  t.after(() => site.destroy());
  const a = await Phone.enrol(site, { name: "phone-0", carer: "Amina" });
  t.after(() => a.close());
  const alerts = async () => (await site.api("board")).patients[0].alerts.map((/** @type {any} */ one) => one.kind);
  await a.record("Register", { Wristband: "P-1", Name: "Omar" });
  await eventually(async () => assert.deepEqual(await alerts(), []));

  await a.close();
  await site.api("writes", { type: "patient", key: "P-1", kind: "register", body: { complaint: "cough" } });
  await site.stop();
  await a.restart();
  await a.openChart("P-1");
  await a.record("Details", { Complaint: "fever" });
  await site.serve();
  await eventually(async () => assert.deepEqual(await alerts(), ["order"]));

  await a.sees("Two servers took these");
  await a.record("Details", {});
  await eventually(async () => assert.deepEqual(await alerts(), []));
  assert.deepEqual(a.errors, []);
});
