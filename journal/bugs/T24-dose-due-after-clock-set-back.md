# T24: a dose from a clock that was set back is plainly due

Fixed. An independent tester (a model) found it.

**How it showed.** A dose was dated 1970, or 4 hours early. Once it was stamped, its order said Due, with no alert.

**Cause.** The doubt ended at the stamp, though nothing had corrected the date.

**Fix.** The order stays in doubt, with an alert, until a dose surely follows. That holds too if the date has put the dose under no order. See [misdated records](../misdated-records.md).

**Test.** `TestADoseFromAClockThatWasSetBackLeavesItsOrderInDoubt`. It fails on 0.7.0.

**Cost.** One alert and one question for each such order.
