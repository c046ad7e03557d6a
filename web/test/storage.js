// Fills a phone's storage, and frees it.
import assert from "node:assert/strict";
/** @import { CDPSession } from "playwright-core" */
/** @import { Phone } from "./phone.js" */

/** The app's own files count against an address's room, and take about half of this. */
const ample = 50e6;

/**
 * Chromium goes by the room that it last saw, until a write seems not to fit.
 * @param {number} bytes
 */
const askForTooMuch = (bytes) =>
  new Promise((refused) => {
    const opening = indexedDB.open("ballast");
    opening.onupgradeneeded = () => opening.result.createObjectStore("ballast");
    opening.onerror = refused;
    opening.onsuccess = () => {
      const table = opening.result.transaction("ballast", "readwrite").objectStore("ballast");
      table.put(new Blob([new Uint8Array(bytes)]), 0);
      table.transaction.onabort = refused;
    };
  });

/** The room that the browser gives one address. */
export class Storage {
  /**
   * @param {Phone} phone
   * @param {CDPSession} devtools
   * @param {string} origin
   */
  constructor(phone, devtools, origin) {
    this.phone = phone;
    this.devtools = devtools;
    this.origin = origin;
  }

  /**
   * Must be called before the app is first opened, so that Chromium never sees more room than `fill` asks for.
   * @param {Phone} phone
   * @param {string} origin
   * @param {number} [room] In bytes.
   */
  static async limit(phone, origin, room) {
    const storage = new Storage(phone, await phone.page.context().newCDPSession(phone.page), origin);
    await storage.free(room);
    return storage;
  }

  async fill() {
    await this.#allow(1);
    await this.phone.page.evaluate(askForTooMuch, ample);
  }

  async free(room = ample) {
    assert.ok((await this.used()) < 0.8 * room, "the app has outgrown the room that its tests give it");
    await this.#allow(room);
  }

  /** The bytes that the address uses. */
  async used() {
    return (await this.devtools.send("Storage.getUsageAndQuota", { origin: this.origin })).usage;
  }

  /** @param {number} quotaSize */
  #allow(quotaSize) {
    return this.devtools.send("Storage.overrideQuotaForOrigin", { origin: this.origin, quotaSize });
  }
}
