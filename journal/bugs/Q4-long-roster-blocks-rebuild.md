# Seventy saves of one setting left a site that nothing could rebuild

**Found by** an independent tester (a model).

**How it showed.** After 70 saves of a 16 KiB table of drugs under one server, no phone could join, and a replacement stayed at 0 events with every phone connected.

**Cause.** A term's log travelled as one signed piece, and a message holds 1 MiB. Each caller had to ask for room before it recorded anything. About twenty did, four refused instead, and the rest, settings among them, did neither.

**Fix.**

- `Terms.Record` is the only way into a log. It makes room itself, and refuses a record that no message could carry. The callers' checks are gone, but for the two acts that sign the roster's own length.
- The server's loop goes on in a new term once a log passes half a message. I first meant `Record` alone to do that. But the founding record is made inside a commit, and opening a term commits, so a small record must not be the one that opens a term. Now only an act of over 500 KiB does.
- A log can be divided. Every piece was already stored with its signature, and only memory forgot those. `Roster.Beyond` now cuts there, so a site that 0.7.0 broke is mended by upgrading, with no change of format.
- A welcome that had room for only some pieces counted all of them as sent, and then as held. It now counts those that it carried.

**Tests.** `internal/core/server/longlog_test.go`; all three failed before. `TestWriteOffsCannotOutgrowAMessage` expected a refusal that no longer exists. It now records 2 MiB of write-offs and checks every message's size.

**Cost.** 80 bytes of memory for each stored piece. Every old value of a setting still stays on the roster. A handover file that 0.7.0 wrote at such a site has the log in one piece, which cannot be divided, so save it again after the upgrade.
