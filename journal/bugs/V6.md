# V6: a new carer opened a removed namesake's restricted notes

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** A note named Maria. She was removed, and another Maria was added. The newcomer opened the note with no reason.

**Cause.** A carer was only a name, and the roster forgot a removed one.

**Fix.** The roster remembers who was added under a removed carer's name, and tags each such namesake. A note has, inside its ciphertext, the tags that its writer knew.
It means a carer only if it has all of that name's. A note from another site had the same fault, and now means nobody here.

| Option | Why it was not chosen |
| --- | --- |
| Refuse a used name, or warn | Staff come back, and could not have their own names. A warning leaves the note open. |
| Compare the note's time with the carer's | A fast clock opens the note. |
| Compare positions | A note that was written with no server is stamped after the newcomer is added. |

**Tests.** `TestANewCarerNeedsAReasonForTheNotesOfARemovedNamesake` and `TestAnotherSitesNoteMeansNobodyHere`.

**Cost.** Somebody who is removed and added again gives a reason for their own earlier notes, as do staff who have moved to a new site. So does a namesake for notes that 0.7.0 wrote for them.
A note grows by 17 bytes for each namesake. Other notes have the same bytes as before.
