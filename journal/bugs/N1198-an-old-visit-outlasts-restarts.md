# N1198: an old visit outlasts four restarts

**Found by** an independent tester (a model), on the real programs. An app opened another ward's chart in one outage, and restarted four times with the server back. It was shut in the next outage, and that chart's doses were in doubt. It is a false doubt, and came with N1135's fix. By reading, it does not lapse while the phone goes on being heard.

**Cause.** A boot's visit stands until a later word names that boot. A word names only three, and none is passed on while there is a server.

**Fix.** Visits were deleted, with [the model of doubt](../who-has-been-heard.md) that they were part of. These were considered first.

| Option | Why not |
| --- | --- |
| Name more boots | Every word grows, and it only moves the bound. |
| Let the last word to arrive count | That is N1135: a given dose is plainly due. |
| Drop stored words when a server is back | A visitor that is still out of reach would be forgotten. |
| Drop them once the phone answers a new call from another boot | The likeliest fix. It needs care for copied phones, and a run of the simulator. |

**Test.** `TestAVisitorWhoOnlyLookedLeavesNoDoubt`.
