// Slows a browser's pages four times, workers and WebAssembly compiler included, by stopping their processes for about
// three milliseconds in every four. DevTools' own throttle slows only a page's main thread, where the app does little.
import { isMainThread, Worker, workerData } from "node:worker_threads";
/** @import { Page } from "playwright-core" */

if (!isMainThread) {
  const { pids, stop, pauseMs } = /** @type {{ pids: number[], stop: Int32Array, pauseMs: Float64Array }} */ (
    workerData
  );
  /** @param {NodeJS.Signals} signal */
  const send = (signal) => pids.forEach((pid) => process.kill(pid, signal));
  while (Atomics.wait(stop, 0, 0, 0.9) === "timed-out") {
    send("SIGSTOP");
    Atomics.wait(stop, 0, 0, pauseMs[0]);
    send("SIGCONT");
  }
}

/**
 * Resolves once the page is at least four times slower, to functions that measure the slowing and end it.
 * @param {Page} page
 */
export async function slow(page) {
  const session = await page.context().browser()?.newBrowserCDPSession();
  const { processInfo = [] } = (await session?.send("SystemInfo.getProcessInfo")) ?? {};
  const pids = processInfo.filter(({ type }) => type === "renderer").map(({ id }) => id);
  const stop = new Int32Array(new SharedArrayBuffer(4));
  const pauseMs = new Float64Array(new SharedArrayBuffer(8)).fill(3);
  const brisk = await spin(page);
  const worker = new Worker(new URL(import.meta.url), { workerData: { pids, stop, pauseMs } });
  const ended = new Promise((resolve) => worker.on("exit", resolve));
  const slowdown = async () => (await spin(page)) / brisk;
  // On a busy machine the signal to stop comes late, so the pause must be longer.
  for (let ms = 3.5; (await slowdown()) < 4; ms += 0.5) pauseMs.fill(ms);
  const end = () => {
    Atomics.store(stop, 0, 1);
    return ended;
  };
  return { slowdown, end };
}

/**
 * Times a fixed piece of arithmetic in the page, to show how slow it really is. It gives the median of five.
 * @param {Page} page
 */
const spin = (page) =>
  page.evaluate(() => {
    const times = Array.from({ length: 5 }, () => {
      const start = performance.now();
      let x = 1;
      for (let i = 0; i < 1e8; i++) x = Math.imul(x, 31) ^ i;
      return performance.now() - start + (x & 0);
    });
    return times.sort((a, b) => a - b)[2] ?? NaN;
  });
