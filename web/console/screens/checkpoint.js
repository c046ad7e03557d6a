// How the history stands against the last checkpoint from before this server started, in words.
import { headings } from "../headings.js";
import { count, moment, number } from "../words.js";

/** @import { Checkpoint } from "../types.js" */

/**
 * @param {Checkpoint} checkpoint
 * @returns {[tone: string, text: string]}
 */
export function checkpointVerdict(checkpoint) {
  const [tone, text] = comparison(checkpoint);
  return [tone, checkpoint.revoked ? `${text} That server has since been revoked.` : text];
}

/**
 * @param {Checkpoint} checkpoint
 * @returns {[tone: string, text: string]}
 */
function comparison({ verdict, time, events, lacking, left_out: leftOut }) {
  const saved = `${count(events, "record")} that the server had saved by ${moment(time)}`;
  switch (verdict) {
    case "matches":
      if (leftOut > 0)
        return [
          "warn",
          `The ${saved} are here, unchanged. Not among them: ${count(leftOut, "earlier record")} written off.`,
        ];
      return [
        "good",
        `It is the same history up to ${moment(time)}: all that the server had saved by then is here, unchanged.`,
      ];
    case "checking":
      return ["quiet", `The ${saved} are being checked.`];
    case "incomplete":
      return ["problem", `Not proved yet: of the ${saved}, ${number(lacking)} have not come back.`];
    case "excepted":
      return ["warn", `Not proved: of the ${saved}, ${number(lacking)} are written off or void.`];
    default:
      return ["problem", `${headings.differs}: these are not the ${saved}.`];
  }
}
