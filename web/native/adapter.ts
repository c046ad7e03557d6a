// Is only type-checked. It fails if the native adapter lacks anything that the browser's exports.
import * as device from "./device.js";
import * as engine from "./engine.js";
import * as install from "./install.js";

export const adapter: {
  device: typeof import("../app/device.js");
  engine: typeof import("../app/engine.js");
  install: typeof import("../app/install.js");
} = { device, engine, install };
