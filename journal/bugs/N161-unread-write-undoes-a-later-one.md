# N161. One start with read errors turned a red triage back to green

**Found by** an independent tester (a model). It came with the fix of K36. **Fixed.**

**It showed** when a phone started without its newest file, which had an unsent green, and triaged red. The next start read the file, and green was listed last, with no alert.

**Cause.** A boot links its writes to the last one that it can read. If the file had the list of boots too, the phone also passed for a restored copy.

**Fix.** The phone stores which boot last wrote, with its list of boots, and the store keeps a copy of that record in its manifest. A start that cannot read everything links its writes to the very end of that boot, by the highest counter.

**Tests.** `TestAWriteFollowsOneThatCouldNotBeReadAtItsStart`, `TestAVitalValueOutlivesItsFile`.

**Cost.** Two small records for each boot, and about 100 bytes of the manifest.

**A form counted twice** if its trace or its unsent write was in the unread part, and it was sent again during that start. The server never learns of forms, and to refuse them all would stop care.
So the manifest now has 32 bits of the hash of each form that the phone remembers. Such a start refuses a form that is marked there and is out of sight, and says that it may be recorded. It takes any other.
It refuses every form while an earlier release's have no marks ([N354](N354-upgrade-with-a-bad-file-refuses-forms.md)), and at first did so after a backlog too ([N350](N350-new-forms-refused-after-a-backlog.md)).
The app needs none of this, since it draws each token on the screen.

The test had asked for the first write's id. That would take the whole traces, over 12 kB, in a manifest that is written at every sync, and could not say whether a hidden write is safe.
It now asks for the refusal, and for each form's first id once the file is back: `TestAFormWhoseTraceCannotBeReadCountsOnce`. Also `TestAPhoneWithAnUnreadBacklogRecordsNoneOfItTwiceAndTakesNewForms`, and on the real program `TestAFormInAFileThatGivesReadErrorsIsNotRecordedAgain`.
If the file is moved away, its forms are forgotten with it.

**The list of starts** was passed over if the unreadable file had more than eight of them, as a tester showed. It is now taken whenever the state that was read lacks its last start: `TestAPhoneWhoseLatestStartsCannotBeReadIsNotTakenForARestoredCopy`.
