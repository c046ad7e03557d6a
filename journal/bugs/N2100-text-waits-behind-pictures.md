# N2100: in a rebuild, old text waits behind pictures

**Found by** the drill `raid`, at full size on a busy machine. **Still open.** The fix below was not enough: [old text waits 80 to 110 s on an idle machine](../figures-0.9.0.md#what-the-full-size-showed).

**It showed** as a server that had under half of its 470,000 entries for two minutes in one run, and for over seven in another. Pictures were crossing all that time.

**Cause.** The planner fetches text first, but the ledger decodes newer pages first. Each picture that came put its page back in the queue, ahead of the older text.
This rests on reading the code, and on the test below.

**Fix.** A page that has only pictures to take in goes last, and does not keep postponed pages from being held.

**Left.** In those runs pictures came at 0.15 to 0.65 MB a second, where the air carries 1.64. Each is merged into its decoded page, which is written again. That is the likely cause, and was not profiled.

**Test.** `TestOldRecordsDoNotWaitForNewerPictures`, which fails without the fix.
