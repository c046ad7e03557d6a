// Gets a picture that somebody has asked for.
import { callWithFile } from "../engine.js";

const lookAgainMs = 500;

/**
 * Resolves to the file once this phone has it, or to nothing once it is no longer wanted.
 * @param {string} key
 * @param {() => boolean} wanted
 * @param {(why: string) => void} waiting Is told why it is not here yet.
 */
export async function fetchPicture(key, wanted, waiting) {
  while (wanted()) {
    const { answer, file } = await callWithFile("picture", { key, fetch: true, pressed: true });
    if ("type" in answer) return { file, type: answer.type };
    waiting(answer.lacks);
    await new Promise((again) => setTimeout(again, lookAgainMs));
  }
  return undefined;
}
