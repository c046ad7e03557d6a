# A2. A decoded page was thrown away

**Found by** the simulator, seed 38951874.

**It showed** as a safe write that stayed missing after a server's reads had failed for a while.

**Cause.** Other bodies are stored joined to their essentials. When the read of those failed, the error was ignored. The symbols were gone and still counted as taken, so nobody was asked again.

**Fix.** Symbols stay until their run is stored. A piled share that cannot be read back is shelved and tried each second, where all the block's shares used to be deleted, those from files too. Every decode makes a survey due.

**What failed.** With the first mend alone the seed still failed. A doubted share whose read failed was left out of the guess in silence, and the guess was never made again.

**Test.** `TestADecodedPageOutlivesAnyOneFailedRead`, `TestTheSharesOfAFileOutliveFailedReads`, `TestAGuessIsMadeAgainIfADoubtedShareCouldNotBeRead`, and three stories. `decoded-under-failing-reads` is the seed's own, which drifted as the protocol changed and came to pass without the fix. So each mend has a short one that was seen to fail without it: `decoded-and-not-stored`, if `FinishDecoding` ignores the failed store, and `doubted-share-fails-to-read`, if the pile's decoder ignores the failed read.
Those two drifted in their turn, and now have other seeds. Fewer than a quarter of seeds show either fault, so they will drift again. The first test and the third each fail without one mend, whatever the timing.

**Cost.** One more survey for each decode, within the usual pause between surveys.
