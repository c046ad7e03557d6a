# N717. A rescue that was imported into its own site could leave a false exception

**Found by** an independent tester (a model), in Q12's fix. **Fixed.**

**It showed** as "entries of a former site that are not here" at a site that had them all. Importing the same file again cleared it.

**Cause.** A rescue leaves a gap for each write that it cannot unlock. Those gaps were compared with the history only at an import's end.
That is enough for a new site, where nothing but an import can bring them. Their own site also gets them from holders, authors and handover files, at any time.

**Fix.** The server makes that comparison itself, about once a second while any such gap is open, and records what it finds. When the last of an import's gaps closes, so does the doubt about doses.

**Not chosen.** Subtracting the writes wherever gaps are counted. Phones go by the roster, so they would have doubted doses for ever.

**Test.** `TestAGapForAWriteThatARescueCouldNotUnlockEndsWhenTheWriteComes`. It puts the import's records on the roster directly, and makes no rescue file.

**Cost.** A roster record for each batch of such writes.
