// Reads a QR code with the camera. The engine decodes it, since only some browsers can.
import { fill, h } from "../common/dom.js";
import { t } from "../common/messages.js";
import { call } from "./engine.js";
import { button } from "./parts.js";

const widest = 960; // pixels
const restMs = 150;

/**
 * Gives the text of the code that is in view, if there is one.
 * @param {HTMLVideoElement} video
 */
function read(video) {
  const width = Math.min(video.videoWidth, widest);
  const height = Math.round((video.videoHeight * width) / video.videoWidth);
  const canvas = /** @type {CanvasRenderingContext2D} */ (h("canvas", { width, height }).getContext("2d"));
  canvas.drawImage(video, 0, 0, width, height);
  const { data } = canvas.getImageData(0, 0, width, height);
  let green = "";
  for (let i = 1; i < data.length; i += 4) green += String.fromCharCode(data[i] ?? 0);
  return call("scan", { width, pixels: btoa(green) });
}

/**
 * Shows the camera's view until it has a code, or is hidden. The camera is then off.
 * @param {HTMLVideoElement} video
 */
async function watch(video) {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: widest } });
  try {
    video.srcObject = stream;
    for (await video.play(); video.offsetParent; await new Promise((rested) => setTimeout(rested, restMs))) {
      const text = await read(video);
      if (text && !text.startsWith("WIFI:")) return text; // the poster has that beside the server's code
    }
    return "";
  } finally {
    for (const track of stream.getTracks()) track.stop();
  }
}

/**
 * A button that fills in a field from a QR code.
 * @param {HTMLInputElement} input
 * @param {() => unknown} filled
 */
export function scanner(input, filled) {
  const start = button(t("scan.start"), scan, "wide");
  const box = h("div", {}, start);
  async function scan() {
    const video = h("video", { class: "camera", playsinline: true, "aria-label": t("scan.view") });
    fill(box, video);
    const text = await watch(video).catch(() => undefined);
    fill(box, start, text === undefined && h("p", { class: "problem", role: "alert" }, t("scan.no_camera")));
    if (!text) return;
    input.value = text;
    await filled();
  }
  return box;
}
