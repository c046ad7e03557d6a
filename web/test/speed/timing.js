// Times what staff wait for.
import { setTimeout as sleep } from "node:timers/promises";
/** @import { Phone } from "../phone.js" */

/**
 * @param {string} what
 * @param {number} runs
 * @param {(run: number) => Promise<number>} once
 */
export async function measure(what, runs, once) {
  /** @type {number[]} */
  const times = [];
  for (let run = 0; run < runs; run++) times.push(Math.round(await once(run)));
  times.sort((a, b) => a - b);
  const at = (/** @type {number} */ share) => times[Math.ceil(share * runs) - 1];
  console.log(`${what}: median ${at(0.5)} ms, p90 ${at(0.9)}, worst ${at(1)} of ${runs}`);
}

/**
 * From a tap until the frame that has some element in it.
 * @param {import("playwright-core").Locator} button
 * @param {string} selector
 */
export async function timeTap(button, selector) {
  await button.click({ trial: true });
  return button.evaluate(async (element, selector) => {
    const start = performance.now();
    /** @type {HTMLElement} */ (element).click();
    do await new Promise(requestAnimationFrame);
    while (!document.querySelector(selector));
    return performance.now() - start;
  }, selector);
}

/** @param {Phone} phone */
export async function caughtUp(phone) {
  const status = () => phone.page.evaluate('import("/app/engine.js").then(({ call }) => call("work", {}))');
  for (let quiet = 0; quiet < 10; await sleep(200)) {
    const { busy, as_of } = await status();
    quiet = !busy && as_of ? quiet + 1 : 0;
  }
}
