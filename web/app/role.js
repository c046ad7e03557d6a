// What this phone may do. The screens go by this only to offer what will work: servers and hubs enforce it.
/** @import { Status } from "./types.js" */

/** @type {Pick<Status, "role" | "has_carers">} */
let known = { role: "carer", has_carers: false };

/** @param {Status} status */
export function followRole(status) {
  const couldRead = mayRead();
  known = status;
  if (couldRead && !mayRead()) for (const dialog of document.querySelectorAll("dialog")) dialog.close(); // such as an open note
}

export const mayWrite = () => known.role === "carer";
export const mayRead = () => known.role !== "holder";

/** Whether staff sign in on this phone with their own PINs. */
export const hasCarers = () => known.has_carers && mayRead();
