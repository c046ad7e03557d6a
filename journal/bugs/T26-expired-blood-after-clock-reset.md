# T26: a reset clock gives expired blood with no hazard

Fixed. An independent tester (a model) found it.

**How it showed.** A unit that had expired two days before drew no warning, and no hazard once stamped.

**Cause.** Expiry was checked against the phone's date alone.

**Fix.** A transfusion whose time is in doubt is checked as of its stamp. An app whose date is before its last sync goes by that sync. See [misdated records](../misdated-records.md).

**Test.** `TestBloodThatHadExpiredByItsStampIsAHazardIfTheClockWasSetBack`. It fails on 0.7.0.

**Cost.** A unit that expired, or would have been out too long, between such a transfusion and its stamp has a needless hazard.
