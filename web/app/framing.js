// A picture's file goes to or from the engine as it is, after its call's JSON and a newline, which that JSON never has.
import { worded } from "./phrases.js";

const newline = 10;

/**
 * @param {unknown} argument
 * @param {Uint8Array} [file]
 */
export function framed(argument, file = new Uint8Array()) {
  const head = new TextEncoder().encode(`${JSON.stringify(argument)}\n`);
  const frame = new Uint8Array(head.length + file.length);
  frame.set(head);
  frame.set(file, head.length);
  return frame;
}

/** @param {Uint8Array<ArrayBuffer>} frame An answer with no file need have no newline. */
export function unframed(frame) {
  const found = frame.indexOf(newline);
  const end = found < 0 ? frame.length : found;
  return {
    answer: worded(JSON.parse(new TextDecoder().decode(frame.subarray(0, end)))),
    file: frame.subarray(end + 1),
  };
}
