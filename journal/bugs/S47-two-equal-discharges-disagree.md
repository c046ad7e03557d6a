# S47: two equal discharges were said to disagree

Found by an independent tester (a model).

**How it showed.** With no server, two nurses each sent one patient home. He was counted and also listed as not counted, and the first nurse's tick was lost.

**Cause.** Any discharge whose author had not seen the first might have ended an unrecorded stay, and only the last one's ticks counted.

**Fix.** Two with one outcome, within six hours by sound clocks and with no unsorted care between, are one departure. Both give their ticks (S45).

**Test.** `TestTwoNursesWhoSendOnePatientHomeAgree`.

**Cost.** None. Two that are further apart still count once, with the second listed.
