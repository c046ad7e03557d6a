# N807: later file clears see now

- **Found by:** an independent tester (a model).
- **How it showed:** A later file's older, normal signs cleared the receiver's See now.
- **Cause:** A set under a minute old passed for one taken at the time by whoever took the file in, who had seen the failing set.
- **Fix:** A copy of vital signs always goes by its stated time. The tester's guess, `heldElsewhere`, would not have been enough: stamps also order sets that are taken at the time.
- **Test:** `TestTheSendersSignsOfSecondsBeforeClearNoFlag`.
- **Cost:** None. Two sites' readings are still ordered by their two clocks.
