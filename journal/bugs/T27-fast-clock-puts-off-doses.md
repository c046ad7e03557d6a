# T27: a fast clock puts a dose and a tourniquet off by a day

Fixed. An independent tester (a model) found it.

**How it showed.** A phone jumped a day ahead in an outage. Its dose was next due in 28 hours, with no alert.

**Cause.** A stamp corrected a date only if another record of that chart and term agreed with the server.

**Fix.** Timers start no later than the stamp, if the phone itself doubted its clock, and there is an alert either way. With no stamp yet, an app asks now about what is dated in its own future. See [misdated records](../misdated-records.md).

**Test.** `TestAFastClockPutsOffNoDoseAndNoTourniquet`. It fails on 0.7.0.

**Cost.** A server that stamps by a slow clock which nobody outvotes raises the same alerts.
