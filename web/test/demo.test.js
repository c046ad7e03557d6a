// The demo command, used as its own words say.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { openProfile, phoneScreen } from "./browser.js";
import { Phone } from "./phone.js";
import { binary, eventually, scratchFolder } from "./site.js";

test("the demo site can be joined, killed and rebuilt", async (t) => {
  const demo = spawn(binary, ["demo"], { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => demo.kill("SIGTERM"));
  let said = "";
  demo.stdout.on("data", (text) => (said += text));
  const link = await eventually(() => /http:\S+#join=\S+/.exec(said)?.[0] ?? assert.fail(said));

  const home = scratchFolder();
  const phone = new Phone(home, await (await openProfile(home, undefined, phoneScreen)).newPage());
  t.after(() => phone.close());
  await phone.join(link, "Amina");
  await phone.press(/Imani Okoro/);

  demo.stdin.write("\n");
  await phone.sees("No server.");
  await phone.record("Note", { Note: "Written in the dark" });
  await phone.sees("Only on this phone");
  demo.stdin.write("\n");
  await eventually(async () => assert.deepEqual(await phone.states(), ["Saved"]));

  demo.kill("SIGTERM");
  assert.deepEqual(await once(demo, "exit"), [0, null]);
});
