// Fills a phone's storage, and frees it.
/** @import { CDPSession } from "playwright-core" */
/** @import { Phone } from "./phone.js" */

/** Chromium goes by the room that it last saw, until a write seems not to fit. */
const askForTooMuch = () =>
  new Promise((refused) => {
    const opening = indexedDB.open("ballast");
    opening.onupgradeneeded = () => opening.result.createObjectStore("ballast");
    opening.onerror = refused;
    opening.onsuccess = () => {
      const table = opening.result.transaction("ballast", "readwrite").objectStore("ballast");
      table.put(new Blob([new Uint8Array(30e6)]), 0);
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
   */
  static async limit(phone, origin) {
    const storage = new Storage(phone, await phone.page.context().newCDPSession(phone.page), origin);
    await storage.free();
    return storage;
  }

  async fill() {
    await this.#allow(1);
    await this.phone.page.evaluate(askForTooMuch);
  }

  free() {
    return this.#allow(25e6);
  }

  /** @param {number} quotaSize */
  #allow(quotaSize) {
    return this.devtools.send("Storage.overrideQuotaForOrigin", { origin: this.origin, quotaSize });
  }
}
