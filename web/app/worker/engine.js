// Runs the Go engine off the page's thread. Every message is a call, and its answer has the same id.
// The engine also asks the page for links to hubs: see hub-link.js.

importScripts("../built/wasm_exec.js");

/** Resolves to the function that the module takes calls through. @type {Promise<GoCall>} */
const started = new Promise((resolve) => Object.assign(self, { lifeboatReady: resolve }));

const go = new Go();
WebAssembly.instantiateStreaming(fetch("../built/lifeboat.wasm"), go.importObject)
  .then(({ instance }) => go.run(instance))
  .then(() => reportError(new Error("The engine stopped.")), reportError);

self.addEventListener("message", async (event) => {
  const { id, method, argument } = /** @type {MessageEvent} */ (event).data;
  const call = await started;
  call(method, argument, (result, error) =>
    postMessage({ id, result, error }, { transfer: typeof result === "string" ? [] : [result.buffer] }),
  );
});
