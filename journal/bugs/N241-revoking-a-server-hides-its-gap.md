# N241. Revoking a lost server hid its missing entries

**Found by** an independent tester (a model).

**It showed** where lost pages were known only from phones' reports or a write-off, and no checkpoint covered them. After the revocation 4,801 of 4,803 were void.
The site left `gaps`, plain reads gave charts without them, and after a restart nothing listed them.

**Cause.** A revocation allows only what a seal, a signature or two phones bear out (K17). The rest left the extent, which is both what may be fetched and what is known to exist.

**Fix.** Those are now two sets. A void position that the roster records as lost (`Reached`, or a write-off) is still missing to every reader, and can be written off. The stolen key still cannot fill it.
It stops being missing once its event is held for review, or is in the history. A revocation first records any lost end that has yet to be. The write-off of a void position ends once it is salvaged.

**An option that lost.** To allow those positions in the revocation would list them too, but one faulty phone could then open positions to the thief again.

**Why earlier tests did not show it.** The one phone that was left had the lost server's checkpoint and counts, and either bears the positions out.

**Tests.** `TestAGapStaysListedAfterItsServerIsRevoked`, `TestAVoidGapEndsOnceItsEventsAreHeldForReview`, `TestTheWriteOffOfAVoidGapEndsOnceItsEventsAreAccepted`.

**Cost.** A site that had gaps still has them after the revocation, until they are written off. Nothing says whose the void entries are, so every chart may lack them.

**Not done.** Void positions that a phone first reports after the revocation are no gap, or a thief could make one at will. They are under `except` while a phone has any trace of them.
