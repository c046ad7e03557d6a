// Deletes IndexedDB databases so that their records also leave the browser's files.
//
// Chromium keeps all of an address's databases in one set of files, which it rewrites in the background and only while
// they are in use. Deleting a database alone leaves most of its records readable there.
import { answer, changeTables } from "./database.js";

const scratch = "lifeboat-scratch";
const roundMs = 500;
/** The files are taken to have been rewritten once they have not shrunk by so many bytes in so many rounds. */
const settled = { bytes: 100_000, rounds: 4 };

/** Writes a little and deletes it, which has the browser tidy its files. */
async function stir() {
  const opening = indexedDB.open(scratch);
  opening.onupgradeneeded = () => opening.result.createObjectStore(scratch);
  const filler = () => crypto.getRandomValues(new Uint8Array(50_000));
  await changeTables(opening, (table) => table.put(filler(), 0)).catch(() => {}); // there may be no room yet
  await answer(indexedDB.deleteDatabase(scratch));
}

/**
 * Removes the file in which the engine keeps a copy of a database's key.
 * @param {string} name
 */
async function removeKeyFile(name) {
  const folder = await navigator.storage.getDirectory();
  await folder.removeEntry(`${name}.key`);
}

/** @param {string[]} names In the order that they are to go. Nothing else may have them open. */
export async function eraseDatabases(names) {
  for (const name of names) await removeKeyFile(name).catch(() => {}); // not every database or browser has one
  for (const name of names) await changeTables(indexedDB.open(name), (table) => table.clear()).catch(() => {}); // it is deleted all the same
  for (const name of names) await answer(indexedDB.deleteDatabase(name));
  for (let least = Infinity, rounds = 0; rounds < settled.rounds; rounds++) {
    await stir();
    await new Promise((rested) => setTimeout(rested, roundMs));
    const { usage = 0 } = await navigator.storage.estimate();
    if (usage < least - settled.bytes) [least, rounds] = [usage, -1];
  }
}
