// Slows a browser's pages four times, workers and WebAssembly compiler included, by stopping their processes for three
// milliseconds in every four. DevTools' own throttle slows only a page's main thread, where the app does little.
import { isMainThread, Worker, workerData } from "node:worker_threads";
/** @import { Page } from "playwright-core" */

if (!isMainThread) {
  const { pids, stop } = /** @type {{ pids: number[], stop: Int32Array }} */ (workerData);
  /** @param {NodeJS.Signals} signal */
  const send = (signal) => pids.forEach((pid) => process.kill(pid, signal));
  while (Atomics.wait(stop, 0, 0, 0.9) === "timed-out") {
    send("SIGSTOP");
    Atomics.wait(stop, 0, 0, 3);
    send("SIGCONT");
  }
}

/**
 * Resolves to the function that ends the slowing.
 * @param {Page} page
 */
export async function slow(page) {
  const session = await page.context().browser()?.newBrowserCDPSession();
  const { processInfo = [] } = (await session?.send("SystemInfo.getProcessInfo")) ?? {};
  const pids = processInfo.filter(({ type }) => type === "renderer").map(({ id }) => id);
  const stop = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(new URL(import.meta.url), { workerData: { pids, stop } });
  const ended = new Promise((resolve) => worker.on("exit", resolve));
  return () => {
    Atomics.store(stop, 0, 1);
    return ended;
  };
}

/**
 * Times a fixed piece of arithmetic in the page, to show how slow it really is.
 * @param {Page} page
 */
export const spin = (page) =>
  page.evaluate(() => {
    const start = performance.now();
    let x = 1;
    for (let i = 0; i < 1e8; i++) x = Math.imul(x, 31) ^ i;
    return performance.now() - start + (x & 0);
  });
