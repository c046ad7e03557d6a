// One tab at a time runs the engine. A Web Lock decides which, and the store itself shuts out a tab that lost it.

const lockName = "lifeboat-store";
/**
 * The tab that runs the engine also holds this, so that others can tell which release it is.
 * @param {string | undefined} version
 */
const releaseLock = (version) => `lifeboat-release-${version}`;
const forever = () => new Promise(() => {});

/**
 * Whether this tab has restarted in a new release, and a waiting tab of the old one took the lock meanwhile.
 * @param {string | undefined} version
 */
async function lostLockByUpdating(version) {
  const [opening] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  const { held = [] } = await navigator.locks.query();
  return version !== undefined && opening?.type === "reload" && !held.some(({ name }) => name === releaseLock(version));
}

/**
 * Resolves once this tab holds the lock, which it then keeps until it closes or another tab takes over.
 * @param {(takeOver: () => void) => void} waiting Called if another tab has the lock.
 * @param {() => void} lost
 * @param {Promise<string | undefined>} release The version that this page is.
 * @returns {Promise<void>}
 */
export function claimTab(waiting, lost, release) {
  return new Promise((claimed) => {
    const queued = new AbortController();
    let holding = false;
    const hold = () => {
      clearTimeout(patience);
      holding = true;
      claimed();
      void release.then((version) => navigator.locks.request(releaseLock(version), { mode: "shared" }, forever));
      return forever();
    };
    const takeOver = () => {
      if (holding || queued.signal.aborted) return;
      queued.abort();
      navigator.locks.request(lockName, { steal: true }, hold).catch(lost);
    };
    // After a reload the old page may hold the lock for a moment, which is not worth a question.
    const patience = setTimeout(async () => {
      waiting(takeOver);
      if (await lostLockByUpdating(await release)) takeOver();
    }, 500);
    navigator.locks.request(lockName, { signal: queued.signal }, hold).catch(() => queued.signal.aborted || lost());
  });
}
