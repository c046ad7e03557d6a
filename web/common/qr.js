// Draws QR codes, and words the ones that both the app and the console show.
import { svg } from "./dom.js";
import { encode } from "./vendor/uqr.js";

/**
 * @param {string} text
 * @param {"M" | "Q"} [correction] With Q it still reads with a quarter of it soiled. M has larger squares.
 */
export function qrCode(text, correction = "M") {
  const { size, data } = encode(text, { ecc: correction, border: 4 });
  const squares = data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")));
  return svg("svg", { class: "code", viewBox: `0 0 ${size} ${size}` }, svg("path", { d: squares.join("") }));
}

/**
 * The link that tells a phone where its server is. The app's scanner takes only the host from it. A camera app opens
 * app/moved.html there, and never a second, empty app.
 * @param {string} server
 * @param {string} [earlier] An address from which phones may have installed their app.
 */
export function serverLink(server, earlier = server) {
  const from = earlier === server || !earlier.startsWith("https:") ? "" : `#${new URL(earlier).host}`;
  return `${server}/app/moved.html${from}`;
}

/**
 * The text by which a phone's camera joins a Wi-Fi.
 * @param {string} name
 * @param {string} password Empty for an open one.
 */
export function wifiLink(name, password) {
  const escaped = (/** @type {string} */ text) => text.replace(/[\\;,:"]/g, "\\$&");
  return `WIFI:T:${password ? "WPA" : "nopass"};S:${escaped(name)};P:${escaped(password)};;`;
}
