// One tab at a time runs the engine. A Web Lock decides which, and the store itself shuts out a tab that lost it.

const lockName = "lifeboat-store";

/**
 * Resolves once this tab holds the lock, which it then keeps until it closes or another tab takes over.
 * @param {(takeOver: () => void) => void} waiting Called if another tab has the lock.
 * @param {() => void} lost
 * @returns {Promise<void>}
 */
export function claimTab(waiting, lost) {
  return new Promise((claimed) => {
    const queued = new AbortController();
    const hold = () => {
      clearTimeout(patience);
      claimed();
      return new Promise(() => {});
    };
    const takeOver = () => {
      queued.abort();
      navigator.locks.request(lockName, { steal: true }, hold).catch(lost);
    };
    // After a reload the old page may hold the lock for a moment, which is not worth a question.
    const patience = setTimeout(() => waiting(takeOver), 500);
    navigator.locks.request(lockName, { signal: queued.signal }, hold).catch(() => queued.signal.aborted || lost());
  });
}
