# N233. A return's paperwork was misread, and some plain deaths were not deaths

**Found by** an independent tester (a model). The fixes of N110 and N117 caused all but the last.

| It showed as | Cause | Fix |
| --- | --- | --- |
| After a forgotten discharge and a return from paper, a later move from paper was ignored. | The return was held back behind the discharge, and the move was not. | What was written knowing the discharge is held back with it. |
| There, a triage and an order from minutes before the return lapsed with no alert. | A return that was held back allowed no care at the door. | It allows the same six hours as any. |
| "Dead despite CPR" and "Died - unknown" were live discharges. | Only listed words could follow "dead", and "unknown" always denied. | Listed things, such as a bowel, deny it. "Unknown" does only after a colon. |
| In the app, merging a return under a new wristband raised `place`. | Its registration names nothing that it had seen. | A discharge that was stamped before it was written is no dispute. |

**Tests.** `TestWhatIsTypedAfterAForgottenDischargeBelongsToTheReturn`, `TestAnOutcomeThatOnlyStartsLikeADeathIsNone`, `TestAReturnUnderANewWristbandNeedNotHaveSeenTheDischarge`.

**Cost.** "Dead" before a part of the body that is not listed is read as a death.
