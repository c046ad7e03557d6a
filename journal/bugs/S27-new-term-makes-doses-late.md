# Any new term marked punctual doses and allergies "Arrived late"

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** An allergy and a dose were safe within a second. Thirty photos, a pause or a restart opened a term. The next dose by the API, or by a phone without the chart, raised "Arrived late" on both.

**Cause.** The rule for records that were missed after a server's loss took every change of term for such a loss. Nothing in the history said whether the new term's server had the record.

**Fix.** Each opening on the roster now says which entries its server held, as a difference from the term before. A record that the later dose's server began with is not late, unless that dose was written with no server.

Two simpler rules were rejected. "The same server's key" is also true of a restored backup that lacks the record. An outside write's `Seen` gives positions that were known, which a gap's are too, and a phone without the chart gives none.

**Test.** `TestARecordIsLateInANewTermOnlyIfItsServerLackedIt`, `TestOpeningsClaimWhatWasHeldAndNoMore`.

**Cost.** About 30 bytes in each opening, and at most 64 spans. Terms of earlier releases say nothing, so their alerts stay.
A blank server's first term began with nothing, which leaves [N3100](N3100-late-after-a-rebuild.md).
