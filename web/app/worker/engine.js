// Runs the Go engine off the page's thread. Every message is a call, answered on the port that comes with it.

importScripts("../built/wasm_exec.js");

/** Starts the module, and resolves to the function that it takes calls through. */
async function start() {
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(fetch("../built/lifeboat.wasm"), go.importObject);
  /** @type {Promise<GoCall>} */
  const ready = new Promise((resolve) => Object.assign(self, { lifeboatReady: resolve }));
  go.run(instance).then(() => reportError(new Error("The engine stopped.")), reportError);
  return ready;
}

const started = start();
started.catch(reportError);

self.addEventListener("message", async (event) => {
  const {
    data,
    ports: [port],
  } = /** @type {MessageEvent} */ (event);
  const call = await started;
  call(data.method, data.argument, (result, error) => port?.postMessage({ result, error }));
});
