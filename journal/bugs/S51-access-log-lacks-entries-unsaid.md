# S51. The access log lacked entries, and said that it lacked none

**Found by** an independent tester (a model).

**How it showed.** In three ways. A leader that was cut off, went on giving out records and was then lost left no `cuts` for that time. A phone that came back with 300 entries had only 256 in the log for a minute, and was not `away`. A log that was saved in parts by `--until` skipped the server's entries of one minute, if a part ended on a phone's entry.

**Cause.** A cut ended at the next opening of any term, as if the earlier server had stopped by then. The server rested 250 ms for each entry that a phone handed over, and `away` named only phones that were not connected. An answer was cut to its limit by second 59 of a phone's entry, which it showed at second 0.

**Fix.** A cut lasts until there is evidence that its server stopped: it opened another term, it came back as a spare, it was revoked, or an operator started a server that the site had never seen. A phone may hand over 8,192 entries with no rest, at the same average as before. It says whenever it has more, and is `away` until it has none. An answer is cut by the times that it shows.

**What was not chosen.** A cut that never ends is the only one that is always true, since nobody can see that a server is dead. But then every question after any rebuild would have a warning for the rest of the mission. So the start of a blank server counts as the operator's word that the old one has stopped. A server that is replaced so, and in fact runs on with no phones, is not covered.

**Cost.** After a spare has taken over from a server that never comes back, the log has an open cut until that server is revoked.

**Tests.** `TestTheAccessLogHasAConnectedPhonesEntriesOrSaysThatItLacksThem`, `TestTheAccessLogMayLackALeadersEntriesUntilItIsKnownToHaveStopped` and `TestALogThatIsSavedInPartsSkipsNoEntry`.

**A changed check.** The mark of a revocation is the first entry that the simulator's servers log. Its list of what may be sent to a revoked phone lacked `AskLog`, which the server has always sent there, as it asks for runs and shares. That message has only numbers, and is now on the list.

**Two more routes,** from a tester (a model) who read the fix. A blank server in the place of a spare that had taken over closed the first leader's cut too. It now ends only the cut of the server that it follows. A mirror whose link was down kept its readers' entries, and the log did not say so. One that this server has met is now `away`. `TestReplacingASpareThatTookOverSaysNothingOfTheFormerLeader` and `TestTheAccessLogNamesAMirrorThatIsOutOfReach` show those.
