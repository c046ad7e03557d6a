// Keeps the screen awake while the server needs this phone. In always-on mode, for a plugged-in device, it is always
// awake, and an alarm sounds when the server goes silent.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { fetchFromServer } from "./device.js";
import { call } from "./engine.js";
import { part } from "./parts.js";
import { settings } from "./settings.js";
import { askAbout } from "./sites.js";
/** @import { Status } from "./types.js" */

const patienceMs = 20_000; // longer than a restart, or a spare's takeover
const beepEveryMs = 2_000;
const askAgainMs = 10_000; // for a wake lock, which a browser refuses while it is saving the battery

/** @type {AudioContext | undefined} */
let audio;
/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let awake;
let refusedWakeLock = false;
let askedForWakeLock = 0;
let heard = performance.now();
let beeped = 0;
let silenced = false;
let askedWhy = 0;
/** Why the server has not been heard. @type {keyof typeof notices} */
let cause = "silent";

// A page may make sound only after a touch, and Safari wants one for the wake lock too. Entering the PIN is one.
addEventListener("click", () => {
  if (refusedWakeLock) awake = requestWakeLock();
  if (!settings().alwaysOn) return;
  // Without this, an iPhone's silent switch mutes the alarm.
  if ("audioSession" in navigator) Object.assign(/** @type {object} */ (navigator.audioSession), { type: "playback" });
  void (audio ??= new AudioContext()).resume();
});

/** Sounds the alarm once. */
export function beep() {
  audio ??= new AudioContext();
  for (const [i, frequency] of [880, 660, 880].entries()) {
    const tone = new OscillatorNode(audio, { type: "square", frequency });
    tone.connect(audio.destination);
    tone.start(audio.currentTime + i * 0.25);
    tone.stop(audio.currentTime + i * 0.25 + 0.2);
  }
}

/** Whether the browser would not keep the screen on. */
export const screenMaySleep = () => refusedWakeLock;

async function requestWakeLock() {
  refusedWakeLock = false; // so that one request is made at a time
  const sentinel = await navigator.wakeLock?.request("screen").catch(() => undefined);
  refusedWakeLock = !sentinel;
  askedForWakeLock = performance.now();
  sentinel?.addEventListener("release", () => (awake = undefined));
  return sentinel;
}

/** @param {boolean} wanted */
function keepAwake(wanted) {
  if (refusedWakeLock && performance.now() - askedForWakeLock > askAgainMs) awake = undefined;
  if (wanted && !document.hidden) awake ??= requestWakeLock();
  else void awake?.then((sentinel) => sentinel?.release());
}

/** What each bit of a status's troubles means, from the lowest. */
const troubles = ["alarm.disk_nearly_full", "alarm.no_usb_copy", "alarm.taken_over", "alarm.no_standby"];

/** @param {Status} status */
function warning(status) {
  const lines = troubles.filter((_, bit) => status.troubles & (1 << bit)).map((key) => t(key));
  return lines.length > 0 && h("p", { role: "status" }, [...lines, t("alarm.tell")].join(" "));
}

/** The keys of what each cause is called, and of what to do about it. */
const notices = {
  silent: { what: "alarm.silent", advice: "alarm.switch_on" },
  diskFull: { what: "alarm.disk_full", advice: "alarm.switch_on" },
  refused: { what: "alarm.refused", advice: "alarm.refused_advice" },
};

function notice() {
  const { what, advice } = notices[cause];
  const silence = h("button", { onclick: () => (silenced = true) }, t("alarm.silence"));
  return h("div", { role: "alert" }, h("strong", {}, t(what)), h("p", {}, t(advice)), silence);
}

/**
 * A server that cannot write takes no phones, and so seems dead. It still answers for its health, wherever it is.
 * So does a spare or a mirror, which may be the one that cannot write.
 * @param {Status} status
 */
async function askWhy({ refused }) {
  const servers = await call("servers");
  const signal = AbortSignal.timeout(beepEveryMs);
  const health = await Promise.all(servers.map((at) => fetchFromServer(at, "/healthz", signal).catch(() => undefined)));
  if (health.some((response) => response?.status === 503)) return "diskFull";
  const running = servers.filter((_, i) => health[i]?.ok);
  // Another site's server refuses too.
  return refused && (await askAbout(running).catch(() => undefined)) ? "refused" : "silent";
}

/** @param {Status} status */
export function watchServer(status) {
  const { alwaysOn } = settings();
  const now = performance.now();
  keepAwake(alwaysOn || (status.online && (status.rebuilding || status.waiting_for > 0 || status.retiring)));
  if (status.heard) [heard, silenced, cause] = [now, false, "silent"];
  if (alwaysOn && !silenced && now - heard > patienceMs / 2 && now - askedWhy > beepEveryMs) {
    askedWhy = now;
    void askWhy(status).then((found) => (cause = found));
  }
  const ringing = alwaysOn && !silenced && now - heard > patienceMs;
  const shown = ringing ? notice() : alwaysOn && warning(status);
  if ((shown ? shown.textContent : "") !== part("alarm").textContent) fill(part("alarm"), shown);
  if (ringing && now - beeped > beepEveryMs) {
    beeped = now;
    beep();
  }
}
