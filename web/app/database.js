// IndexedDB, with promises.

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
export const answer = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/**
 * Changes each table of a database, and resolves once that is on the disk.
 * @param {IDBOpenDBRequest} opening
 * @param {(table: IDBObjectStore) => void} change
 */
export async function changeTables(opening, change) {
  const database = await answer(opening);
  try {
    const tables = [...database.objectStoreNames];
    const transaction = database.transaction(tables, "readwrite", { durability: "strict" });
    for (const table of tables) change(transaction.objectStore(table));
    await new Promise((oncomplete, onabort) => Object.assign(transaction, { oncomplete, onabort }));
  } finally {
    database.close();
  }
}
