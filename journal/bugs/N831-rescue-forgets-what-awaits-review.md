# N831. A rescue forgot a saved record that awaited review

**Found by** an independent tester (a model), as another route to Q12. 0.7.0 has it too. **Fixed.**

**It showed** when the roster named an allergy as held for review, and the phones at hand lacked it. `phone export` named nothing missing, and the new site said `whole` over a chart with no allergy.

**Cause.** A rescue looked for gaps among valid positions and locked copies. A held write has neither.

**Fix.** It names each write that the roster lists for review or in a trace, unless that was rejected or is at hand. Those get stand-in positions, as locked ones do.
The gap ends once the site has the write, or holds it for review.

**Test.** `TestAWriteThatAwaitsReviewOnAbsentPhonesIsNamedAsMissing`.

**Left.** A void entry that no server has listed, and of which these phones have only an index, is not named.
