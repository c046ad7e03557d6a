# N714: a write that was held for review was not copied to other phones

**Found by** a review of the fix for Q3.

**How it showed.** A phone was made a reader's while it had an unsent allergy. The server that held it for review died. The allergy was then on one phone, however long the outage, and was lost with it.

**Cause.** The outbox stopped offering any write that a server had set aside, and holders took nothing from a phone that may not write.

**Fix.** A held write is offered like any unsaved one, until it is rejected. Holders take it whatever its author's role. A server already held such a copy for review, and the live view still shows none of it.

**Test.** `TestAWriteThatIsHeldForReviewOutlivesItsServerAndItsPhone`. `TestAHubHoldsEachMemberToItsRole` required the old refusal, and now requires the copy.

**Cost.** A reader's or holder's phone with altered software could fill the quarter of its colleagues' budgets that is for copies, as a carer's always could. A revoked phone's writes are still not copied. A pocketed phone does not wake specially for a held write.
