// Keeps the app on the phone, and looks for updates. The server decides when one may be fetched.

const checkEvery = 120_000;

/** @type {ServiceWorkerRegistration | undefined} */
let registration;

/** Whether the whole app is already kept on this phone. */
export const installed = () => Boolean(navigator.serviceWorker?.controller);

/** Resolves once the app can open with no server. It fails if the browser does not trust the site. */
export async function install() {
  registration = await navigator.serviceWorker.register("/sw.js");
  const arriving = registration.active ? undefined : (registration.installing ?? registration.waiting);
  while (arriving && arriving.state !== "activated") {
    if (arriving.state === "redundant") throw new Error("The download was cut short.");
    await new Promise((changed) => arriving.addEventListener("statechange", changed, { once: true }));
  }
}

/** Asks for a newer release every few minutes, at a time of this phone's own. */
export async function watchForUpdates() {
  registration = await navigator.serviceWorker.ready;
  navigator.serviceWorker.addEventListener("controllerchange", () => location.reload());
  setInterval(() => registration?.update().catch(() => {}), checkEvery * (1 + Math.random())); // fails with no server
}

/** Whether a newer release has been fetched whole. It is used at the next start, or after applyUpdate. */
export const updateReady = () => Boolean(registration?.waiting);

/** Restarts the app in the newer release. */
export function applyUpdate() {
  registration?.waiting?.postMessage("take over");
}
