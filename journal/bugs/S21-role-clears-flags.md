# S21: making a phone a carer's again cleared its flagged writes

**Found by** an independent tester (a model), on 0.8.0. A dose that a reader's phone had got into the history left the list for review, and lost its mark, with `role tablet carer`.

**Cause.** Writes were flagged by the phone's present role. A second change to reader also vouched for all that its server had stamped, if it had not heard of the first.

**Fix.** Every change of role lists what was stamped by then. The roster takes a phone through its roles in order, and keeps the positions of each time in which it could not write. Those stay flagged until they are accepted, even if the server hears of that time only afterwards.

**Test.** `TestAFlaggedWriteStaysFlaggedWhateverRoleComesNext`. It failed before.

**Cost.** While two servers lead, what the older stamps of that phone after the newer has made it a carer's again is flagged too, since no position says which came first.
