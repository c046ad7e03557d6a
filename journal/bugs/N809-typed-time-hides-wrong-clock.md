# N809: "Done earlier" hid a wrong clock

**Found by** an independent tester (a model). It is another route to T24, T25 and T27.

**How it showed.** A phone a day slow recorded morphine as given ten minutes before. The order was plainly due, with no alert.

**Cause.** The fix of T24 trusted any stated time that differed from the clock's, on the guess that a nurse types the true time. The form starts from the phone's own date.

**Fix.** A stated time is trusted only if the wrong clock would not have offered it: after a slow clock's time, or no later than the stamp of a fast one's record.

**Cost.** A record from paper with a true, old date, typed on a phone whose clock was set back, now has the alert too. The two cannot be told apart.

**Test.** `TestATimeThatIsTypedByAWrongClockIsAsDoubtfulAsTheClock`.
