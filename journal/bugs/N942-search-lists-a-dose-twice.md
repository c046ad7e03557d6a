# N942: in a rebuild, a search lists a dose twice

**Found by** an independent tester (a model), once: `records?drug=morphine&partial`, half a second after a damaged server restarted. **Fixed.**

**Cause.** A search folds each family of wristbands once, and took families to be disjoint. In a rebuild one chain can have a merge that the other still holds back. Folded from the first, the family has both; from the second, only itself.

**Fix.** A record that one fold has listed is left out of the next.

**Test.** `TestASearchListsADoseOnceWhileOnlyOneChainHasAMerge`, which fails without it. The tester's run was not repeated, so that this was its cause is an inference: its wristbands were merged, and its answer named events that were held back.

**Cost.** A set of ids for each 32 charts.
