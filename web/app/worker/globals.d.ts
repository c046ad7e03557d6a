type Release = import("../types.js").Release;
type Kept = import("../types.js").Kept;

/** The release that this service worker came with. The server defines it. */
declare const release: Release;

/** Defined by Go's wasm_exec.js. */
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Calls a method of the Go app. The argument and the result are JSON, or both are bytes: see app/framing.js. */
type GoCall = (
  method: string,
  argument: string | Uint8Array,
  done: (result: string | Uint8Array, error: string) => void,
) => void;
