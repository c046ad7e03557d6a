# N1003: a form whose outbox record is damaged is recorded twice (open)

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it shows.** A dose with a form is copied, and its record is then damaged. Its caller sends the line again, and the chart has two doses.

**Cause.** `outbox.recorded` takes a listed form with no record for a new one. That is right after a power cut, and wrong after damage.

**Designs, of which none was built.** To write it again under its first id would make it a rival of the holders' copy, since its time differs, and it would wait for review.
To refuse it, as for an unreadable record, needs a lasting mark that tells damage from a power cut.

**Test.** `TestAFormWhoseWriteIsDamagedGetsNoSecondID`, expected to fail.
