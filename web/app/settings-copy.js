// A copy of the settings that outlives a crash. A browser may leave localStorage unwritten for a minute or more.
import { answer, changeTables } from "./database.js";

export const copyDatabase = "lifeboat-settings";

function open() {
  const opening = indexedDB.open(copyDatabase);
  opening.onupgradeneeded = () => opening.result.createObjectStore(copyDatabase);
  return opening;
}

/** Resolves once the copy is on the disk. @param {object} settings */
export const writeCopy = (settings) => changeTables(open(), (table) => table.put(settings, 0));

/** @returns {Promise<{ revision?: number } | undefined>} */
export async function readCopy() {
  const database = await answer(open());
  try {
    return await answer(database.transaction(copyDatabase).objectStore(copyDatabase).get(0));
  } finally {
    database.close();
  }
}
