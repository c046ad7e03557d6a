// Uses the console's lists, questions and daily report as an operator does.
import { readFileSync } from "node:fs";
import { press } from "./operator.js";
/** @import { Page } from "playwright-core" */
/** @import { Phone } from "./phone.js" */

/**
 * @param {Page} page
 * @param {string} name
 */
export const openTab = (page, name) => page.getByRole("link", { name, exact: true }).click();

/**
 * Pastes a list of patients, and waits for what was understood of it.
 * @param {Page} page
 * @param {string} text
 */
export async function readList(page, text) {
  await openTab(page, "Patients");
  await page.getByLabel("Paste cells").fill(text);
  await press(page, "Read the list");
  await page.getByText("Is this right?").waitFor();
}

/**
 * Pastes a list that has someone new, writes it, and gives a sentence such as "Brought in 2 patients."
 * @param {Page} page
 * @param {string} text
 */
export async function importList(page, text) {
  await readList(page, text);
  await press(page, "Bring in");
  return page.getByText(/^Brought in \d/).innerText();
}

/**
 * Registers a patient in the app, with ticks for the daily report.
 * @param {Phone} phone
 * @param {Record<string, string | true>} fields
 * @param {...string} ticks Their labels.
 */
export async function registerWithTicks(phone, fields, ...ticks) {
  await phone.press("Register");
  await phone.page.getByText("For the daily report").click();
  await phone.fill({ ...fields, ...Object.fromEntries(ticks.map((label) => [label, true])) });
  await phone.press("Record");
  await phone.page.locator("#screen form").waitFor({ state: "detached" });
}

/**
 * Shows today's report afresh, and gives each total that is not 0, by its item's label.
 * @param {Page} page
 */
export async function reportTotals(page) {
  await openTab(page, "Overview");
  await page.locator(".counts").waitFor({ state: "detached" });
  await openTab(page, "Daily report");
  await page.locator(".counts").waitFor();
  const rows = await page.locator(".counts tr:has(button)").allInnerTexts();
  return Object.fromEntries(rows.map((row) => row.split("\t")).map((cells) => [cells[1], Number(cells.at(-1))]));
}

/**
 * Saves the report that is shown, and gives its text.
 * @param {Page} page
 */
export async function reportCSV(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Save as CSV")]);
  return readFileSync(await download.path(), "utf8");
}

/**
 * Asks a question, and gives the text of each row of its answer.
 * @param {Page} page
 * @param {Partial<Record<"Drug" | "Carer or phone" | "Donation number" | "From" | "Until", string>>} fields
 */
export async function ask(page, fields) {
  await openTab(page, "Patients");
  const card = page.locator(".card", { hasText: "Ask across patients" }).first();
  for (const input of await card.locator("input").all()) await input.fill("");
  for (const [label, value] of Object.entries(fields)) await card.getByLabel(label, { exact: true }).fill(value);
  await press(page, "Find the records");
  await card.getByRole("status").waitFor();
  return card.locator("tbody tr").allInnerTexts();
}
