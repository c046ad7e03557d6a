# Q5. A reload made a further kit, and the printed one was still called sound

**Found by** an independent tester (a model).

**It showed** as a printed page that passed `kit check --data`, and made a server that no phone took.

**Cause.** A server that had taken up a draft vouched for it again, which added a link to the lineage. Checks compared only the root key, which was the same.

**Fix.** Such a server gives the same kit again. A replacement can still issue the draft with another lineage, so `kit check`, signing in and finishing compare lineages. A site whose lineage repeats its last key is warned.

**Test.** `TestADraftThatIsIssuedAgainGivesTheKitThatWasPrinted` and `TestAKitThatLostToAnotherOfItsDraftFailsEveryCheck`.

**What failed, or was set aside.** Refusing the draft would have stranded an operator who had lost the file. `Matches` stays loose, since the first page still unlocks disks.

**Cost.** The page that lost no longer signs in or revokes a server. Without `--data`, `kit check` cannot know that it lost.
