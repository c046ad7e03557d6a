# K20. `phones_needed` goes by each phone's last report

**Found by** the project's own records. **No fix is possible for what remains.**

Take two sites that are alike up to a phone's last sync. In one, the phone is then dropped in a river. The server has had the same messages in both, so it states the same number, and in one that is false. Only stating no number avoids that.

So the number is said of a list of phones, as of their last syncs, and the oldest of those times is given (C7). A phone's shares count only while they pass their samples and its own scrub (K6). No number is stated while there are gaps, or before a phone has synced.

**Tests.** `TestWhatIsPromisedFollowsWhatEachPhoneSynced`, `TestAPhoneThatIsNeverTheFreshestIsNotPromisedToRebuildAlone`.

**Not checked.** `promised_until` is still not judged by the simulator once a clock has been wrong.
