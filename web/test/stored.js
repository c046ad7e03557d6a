// Reads what the app has put in the browser's databases.

const readAll = `(async () => {
  const answer = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const values = [];
  for (const each of await indexedDB.databases()) {
    const database = await answer(indexedDB.open(each.name));
    for (const table of database.objectStoreNames) {
      values.push(...(await answer(database.transaction(table).objectStore(table).getAll())));
    }
    database.close();
  }
  return new Blob(values.flat()).text();
})()`;

/**
 * Every value in a page's databases, as one text.
 * @param {import("playwright-core").Page} page
 * @returns {Promise<string>}
 */
export const storedText = (page) => page.evaluate(readAll);
