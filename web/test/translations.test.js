// The server checks a site's translations with one parser, and the app words them with another. Go's tests put the same
// list through the server's check, so the two must agree.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { IntlMessageFormat } from "intl-messageformat";

/** @type {{values: Record<string, string | number>, shows: string[], good: string[], bad: string[]}[]} */
const messages = JSON.parse(readFileSync(new URL("translations.json", import.meta.url), "utf8"));

test("the app words rightly just those translations that the server takes", () => {
  for (const { values, shows, good, bad } of messages) {
    /** @param {string} text */
    const wordsRightly = (text) => {
      try {
        const worded = String(new IntlMessageFormat(text, "fr", undefined, { ignoreTag: true }).format(values));
        return shows.every((part) => worded.includes(part));
      } catch {
        return false;
      }
    };
    assert.deepEqual([...good, ...bad].filter(wordsRightly), good);
  }
});
