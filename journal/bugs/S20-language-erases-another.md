# S20: adding a language erased another

**Found by** an independent tester (a model), on 0.8.0. A replacement that had not heard of Swahili added Somali, and the site lost Swahili for good.

**Cause.** A patch was named by counting those that the server knew, so both were `wording/0`. A site's forms were numbered in the same way, and the highest number was in force even if it was the older change.

**Fix.** A patch is named by its hash, and names the one before it. One setting for each language names its last patch, and one for each form its version in force. Those are recorded last, even if nothing seems to change, and clash like any setting. The numbered patches of earlier releases begin each chain.

**Tests.** `TestServersThatHaveNotHeardOfEachOthersChangesOverwriteNothing`, which has a patch of 0.8.0, and `TestTheFormThatWasLoadedLastIsInForceThoughAnotherServerHasMoreVersions`.

**Cost.** One more small record for each change. An app of 0.8.0 shows no new translation until it is upgraded. A language that 0.8.0 erased must be loaded again.
