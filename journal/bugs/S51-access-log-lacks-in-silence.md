# S51. The access log lacks entries, and says that it lacks none

**Found by** an independent tester (a model).

**How it shows.** In three ways. A leader that is cut off, goes on giving out records and is then lost leaves no `cuts` for that time. A phone that comes back with 300 entries has only 256 in the log for a minute, and is not `away`. A log that is saved in parts by `--until` skips the server's entries of one minute, if a part ends on a phone's entry.

**Cause.** `Reading.cuts` ends a cut at the next opening of any term. `Log.Receive` rests after 256 entries, and `PhonesAway` names only phones that are not connected. `audit` sorts a phone's entry at second 59, and shows it at second 0.

**Fix.** None yet.

**Test.** `TestTheAccessLogHasAConnectedPhonesEntriesOrSaysThatItLacksThem` shows the second way, and is expected to fail.
