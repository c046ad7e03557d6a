# K10. An API write that is not yet safe can go with its server

**Found by** the project's own records.

**Ending.** No fix is possible, and the product says so.

With no phone in reach, the server's disk has the only copy, and that disk is then destroyed. No program can keep the write. What a program can do is not to call it saved: the answer is 202 with `"done":false`, and the caller keeps the write and sends it again. Only 201 is a confirmation, and it comes after three phones have the write.

If the write's index had reached a phone and its body had not, the replacement says `gaps` and names the chart. That is true, and sending the write again fills the hole at its first position. To send every body with its index would hold staff's receipts behind 2 MiB from an outside system; [short ones go so](../gaps-after-a-power-cut.md).

If nothing of it had reached a phone, it gets a new stamp. Its id is the same, so it counts once.

**Tests**, which were there: `TestAWriteIsOneEventAcrossServers`, `TestAnAPIWriteInFlightLeavesNoGap`.
