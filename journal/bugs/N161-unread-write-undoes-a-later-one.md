# N161. One start with read errors turned a red triage back to green

**Found by** an independent tester (a model). It came with the fix of K36. **Fixed,** but for a form that is sent again.

**It showed** when a phone started without its newest file, which had an unsent green, and triaged red. The next start read the file, and green was listed last, with no alert.

**Cause.** A boot links its writes to the last one that it can read. If the file had the list of boots too, the phone also passed for a restored copy.

**Fix.** The phone stores which boot last wrote, with its list of boots, and the store keeps a copy of that record in its manifest. A start that cannot read everything links its writes to the very end of that boot, by the highest counter.

**Tests.** `TestAWriteFollowsOneThatCouldNotBeReadAtItsStart`, `TestAVitalValueOutlivesItsFile`.

**Cost.** Two small records for each boot, and about 100 bytes of the manifest.

**Left.** If the unread part has the trace of a form that is safe, and that same form is sent again during that start, it counts twice. The site lists the phone under `except` meanwhile. The server never learns of forms, and to refuse them all would stop care. `TestAFormWhoseTraceCannotBeReadCountsOnce` is expected to fail.

**Later.** A tester showed that the list of starts was passed over if the unreadable file had more than eight of them. It is now taken whenever the state that was read lacks its last start. Only that tester's script shows it.
