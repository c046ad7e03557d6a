# Y2: Ctrl-S in the server's terminal stopped all stamping

An independent tester (a model) found it on 0.7.0. Nothing changed until the next line was logged. Then no write was stamped, and `status` never answered.

**Cause.** The log was written straight to the terminal, at times by the one goroutine that stamps. A phone's log could stop it in the same way.

**Fix.** Every long-running command logs through `outlet`, which was `phone run`'s spool. Moving that one call off the goroutine would have left every other line free to block something else. A line waits up to 50 ms to be written when the log is up to date, so that a crash does not lose the lines before it; behind a stalled line nothing waits. Past 1 MiB, lines are dropped, and the log later says how many.

**Test.** `TestAServerAndAPhoneWorkWhileTheirTerminalsArePaused` and `TestALogThatNobodyReadsStaysSmallAndSaysWhatItDropped`.
