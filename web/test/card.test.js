import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { headings } from "../console/headings.js";

test("the card has a row for every state that the console can show", () => {
  const card = readFileSync(new URL("../../docs/guide/server-has-died.md", import.meta.url), "utf8");
  const unexplained = Object.values(headings).filter((heading) => !card.includes(`\n| ${heading}`));
  assert.deepEqual(unexplained, []);
});
