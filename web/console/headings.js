// Every heading with which the console says where the site stands. The printed card explains each, and a test holds it to that.

export const headings = {
  waiting: "Waiting for the phones",
  noPhones: "No phones connected",
  moved: "This server has a new address",
  openTheApp: "Open the app on",
  rebuilding: "Rebuilding",
  gaps: "Some records are missing",
  caughtUp: "Caught up",
  whole: "Whole",
  excepted: "Whole, with exceptions",
  outOfTouch: "Out of touch with the phones",
  spare: "This server is the spare",
  locked: "This server is waiting for its key",
  standby: "This machine is the standby",
  silent: "The server does not answer",
  diskFailed: "The server cannot write to its disk",
  damage: "Damage was found on the disk",
  newServer: "A new server has joined",
  pending: "Pending",
  review: "Held for review",
  differs: "The history differs from the checkpoint",
};
