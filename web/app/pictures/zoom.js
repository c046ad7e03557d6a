// Shows a picture that fingers, a wheel or two buttons can enlarge and move. Its canvas is only the size of its place on the screen.
import { h } from "../../common/dom.js";
import { t } from "../../common/messages.js";

/** How much one press of a button enlarges. */
const step = 2;
/** The most that one of the picture's pixels takes on the screen, unless it takes more when the picture just fits. */
const mostPerPixel = 8;

/**
 * @param {ImageBitmap} picture
 * @param {string} label
 */
export function zoomable(picture, label) {
  const canvas = h("canvas", { role: "img", "aria-label": label });
  /** How many times its fitted size the picture is, and which of its points is in the middle. */
  const view = { zoom: 1, x: picture.width / 2, y: picture.height / 2 };
  const fitted = () => Math.min(canvas.clientWidth / picture.width, canvas.clientHeight / picture.height);

  /**
   * Keeps the picture's edges from coming inside the canvas, or else keeps it in the middle.
   * @param {number} middle
   * @param {number} length The picture's.
   * @param {number} shown How much of that the canvas has room for.
   */
  const within = (middle, length, shown) =>
    shown >= length ? length / 2 : Math.min(Math.max(middle, shown / 2), length - shown / 2);

  function paint() {
    const { clientWidth: width, clientHeight: height } = canvas;
    if (width * height === 0) return;
    const scale = fitted() * view.zoom;
    view.x = within(view.x, picture.width, width / scale);
    view.y = within(view.y, picture.height, height / scale);
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    context.imageSmoothingQuality = "high";
    const [left, top] = [width / 2 - view.x * scale, height / 2 - view.y * scale];
    context.drawImage(picture, left, top, picture.width * scale, picture.height * scale);
  }

  /**
   * Enlarges about a point of the screen, which stays over the same part of the picture.
   * @param {number} by
   * @param {{ x: number, y: number }} [about] By default, the middle.
   */
  function enlarge(by, about) {
    const before = fitted() * view.zoom;
    view.zoom = Math.max(1, Math.min(view.zoom * by, Math.max(step, mostPerPixel / fitted())));
    if (about) {
      const { left, top, width, height } = canvas.getBoundingClientRect();
      const shift = 1 / before - 1 / (fitted() * view.zoom);
      view.x += (about.x - left - width / 2) * shift;
      view.y += (about.y - top - height / 2) * shift;
    }
    paint();
  }

  /** Where each finger is. @type {Map<number, { x: number, y: number }>} */
  const fingers = new Map();

  /** The point between the fingers, and how far apart they are. */
  function grip() {
    const [one = { x: 0, y: 0 }, other = one] = fingers.values();
    return { x: (one.x + other.x) / 2, y: (one.y + other.y) / 2, apart: Math.hypot(one.x - other.x, one.y - other.y) };
  }

  canvas.onpointerdown = ({ pointerId, x, y }) => {
    canvas.setPointerCapture(pointerId);
    fingers.set(pointerId, { x, y });
  };
  canvas.onpointermove = ({ pointerId, x, y }) => {
    if (!fingers.has(pointerId)) return;
    const before = grip();
    fingers.set(pointerId, { x, y });
    const after = grip();
    view.x -= (after.x - before.x) / (fitted() * view.zoom);
    view.y -= (after.y - before.y) / (fitted() * view.zoom);
    enlarge(before.apart > 0 ? after.apart / before.apart : 1, after);
  };
  canvas.onpointerup = canvas.onpointercancel = ({ pointerId }) => fingers.delete(pointerId);
  canvas.onwheel = (turn) => {
    turn.preventDefault();
    enlarge(step ** (-turn.deltaY / 300), turn);
  };
  new ResizeObserver(paint).observe(canvas);

  /** @type {(sign: string, name: string, by: number) => HTMLElement} */
  const key = (sign, name, by) => h("button", { type: "button", "aria-label": name, onclick: () => enlarge(by) }, sign);
  return [
    canvas,
    h("div", { class: "zoom" }, key("−", t("photo.smaller"), 1 / step), key("+", t("photo.larger"), step)),
  ];
}
