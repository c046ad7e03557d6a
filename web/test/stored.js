// Reads what the app has put in the browser's databases, as a thief who can run scripts in the app's page could.
import { createCipheriv, createDecipheriv } from "node:crypto";
/** @import { Page } from "playwright-core" */

/**
 * @typedef {object} Database
 * @property {number[]} [key] What its records are encrypted with.
 * @property {number[]} [wrapped] That key, as it is stored.
 * @property {[string, number[]][]} rows Each row's key in hex, and its bytes.
 */

const readAll = `(async () => {
  const answer = (request) => new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
    request.onupgradeneeded = () => request.transaction.abort(); // the app has just deleted it, and it must not be made again
  });
  const all = [];
  for (const each of await indexedDB.databases()) {
    const database = await answer(indexedDB.open(each.name));
    const tables = [...database.objectStoreNames];
    const transaction = database.transaction(tables);
    const read = (table) => Promise.all([answer(table.getAllKeys()), answer(table.getAll())]);
    const found = { rows: [] };
    for (const [keys, values] of await Promise.all(tables.map((name) => read(transaction.objectStore(name))))) {
      for (const [i, value] of values.entries()) {
        if (value instanceof Uint8Array) found.rows.push([keys[i], [...value]]);
        if (!value.wrapper) continue;
        found.wrapped = [...new Uint8Array(value.wrapped)];
        found.key = [...new Uint8Array(await crypto.subtle.decrypt(value.algorithm, value.wrapper, value.wrapped))];
      }
    }
    all.push(found);
    database.close();
  }
  return JSON.stringify(all);
})()`;

/**
 * @param {Page} page
 * @returns {Promise<Database[]>}
 */
const databases = async (page) => JSON.parse(await page.evaluate(readAll));

/**
 * XChaCha20's subkey, which Node does not offer. It is two rows of a ChaCha20 block, less the state that they began with.
 * @param {Buffer} key
 * @param {Buffer} nonce Its first 16 bytes.
 */
function subkey(key, nonce) {
  const block = createCipheriv("chacha20", key, nonce).update(Buffer.alloc(64));
  const rows = Buffer.concat([block.subarray(0, 16), block.subarray(48)]);
  const began = Buffer.concat([Buffer.from("expand 32-byte k"), nonce]);
  for (let at = 0; at < 32; at += 4) rows.writeUInt32LE((rows.readUInt32LE(at) - began.readUInt32LE(at)) >>> 0, at);
  return rows;
}

/**
 * A row is a version, a nonce of 24 bytes, the encrypted value, a tag of 16 and a checksum of 4.
 * @param {Buffer} key
 * @param {Buffer} row
 */
function decrypt(key, row) {
  const counterAndNonce = Buffer.concat([Buffer.from([1, 0, 0, 0, 0, 0, 0, 0]), row.subarray(17, 25)]);
  return createDecipheriv("chacha20", subkey(key, row.subarray(1, 17)), counterAndNonce).update(row.subarray(25, -20));
}

/**
 * Every value in a page's databases, decrypted, as one text.
 * @param {Page} page
 */
export async function storedText(page) {
  const values = (await databases(page)).flatMap(({ key = [], rows }) =>
    rows.map(([name, row]) => (name.startsWith("ff") ? decrypt(Buffer.from(key), Buffer.from(row)) : Buffer.from(row))),
  );
  return Buffer.concat(values).toString();
}

/**
 * The bytes in which each database's key is stored.
 * @param {Page} page
 */
export const storedKeys = async (page) =>
  (await databases(page)).flatMap(({ wrapped }) => (wrapped ? [Buffer.from(wrapped)] : []));
