// Helps a test to use the app in any language, and to check how it is laid out.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { screenshot } from "./browser.js";
import { root } from "./site.js";
/** @import { Page } from "playwright-core" */
/** @import { Phone } from "./phone.js" */

/**
 * Gives a function that looks a key up in a language. Any other text is given back as it is.
 * @param {string} tag
 * @returns {(key: string) => string}
 */
export function messages(tag) {
  const catalogue = catalogueOf(tag);
  return (key) => catalogue[key] ?? key;
}

/**
 * @param {string} tag
 * @returns {Record<string, string>}
 */
function catalogueOf(tag) {
  const folder = join(root, "web", "languages", tag);
  return Object.assign({}, ...readdirSync(folder).map((name) => JSON.parse(readFileSync(join(folder, name), "utf8"))));
}

/**
 * Gives a function that makes a pattern of each way in which a language words some English. Any other text stands for itself.
 * @param {string} tag
 * @returns {(english: string) => string}
 */
export function translations(tag) {
  const [source, target] = [Object.entries(catalogueOf("en")), catalogueOf(tag)];
  return (english) => {
    const found = source.flatMap(([key, text]) =>
      text.toLowerCase() === english.toLowerCase() ? (target[key] ?? []) : [],
    );
    return (found.length > 0 ? found : [english]).map((text) => text.replace(/[.*+?^${}()|[\]\\/]/g, "\\$&")).join("|");
  };
}

/**
 * Chooses a language under More, and gives its messages.
 * @param {Phone} phone
 * @param {string} tag
 */
export async function switchLanguage(phone, tag) {
  const say = messages(tag);
  await phone.page.locator("#tabs button").last().click();
  if ((await phone.page.getAttribute("html", "lang")) !== tag) await phone.press(say("language.name"));
  await phone.page.locator(`.languages [lang=${tag}][aria-pressed=true]`).waitFor();
  return say;
}

/**
 * Each way in which a text is drawn on the screen, reading its characters from left to right.
 * @param {Page} page
 * @param {string} text
 */
export const drawnOrder = (page, text) =>
  page.locator("#screen").evaluate((screen, text) => {
    const characters = [];
    const walker = document.createTreeWalker(screen, NodeFilter.SHOW_TEXT);
    for (let node = walker.nextNode(); node; node = walker.nextNode()) {
      for (const [i, character] of (node.textContent ?? "").replaceAll("\u00a0", " ").split("").entries()) {
        const range = document.createRange();
        range.setStart(node, i);
        range.setEnd(node, i + 1);
        characters.push({ character, box: range.getBoundingClientRect() });
      }
    }
    const all = characters.map(({ character }) => character).join("");
    const ways = new Set();
    for (let at = all.indexOf(text); at >= 0; at = all.indexOf(text, at + 1)) {
      const drawn = characters
        .slice(at, at + text.length)
        .sort((a, b) => a.box.top - b.box.top || a.box.left - b.box.left);
      ways.add(drawn.map(({ character }) => character).join(""));
    }
    return [...ways];
  }, text);

/**
 * Fails if a label spills out of its button, the screen is wider than the phone, or a key shows in place of its message.
 * @param {Page} page
 * @param {string} name Of the screenshot.
 */
export async function assertFits(page, name) {
  await screenshot(page, name);
  const spilt = await page
    .locator("#screen, #app button, #app fieldset label, #app .triage")
    .evaluateAll((all) => all.filter((one) => one.scrollWidth > one.clientWidth + 1).map((one) => one.textContent));
  assert.deepEqual(spilt, [], name);
  assert.doesNotMatch(await page.innerText("body"), /\b[a-z]{3,}\.[a-z_]{3,}|[{}]/, name);
}
