# N550 to N552. What the fixes of doses, routes and the report left

**Found by** two independent testers (models), who tried those fixes. N552 is **fixed**: the report lists each unregistered stay, and the older rule is gone.

| Id | It shows | Cause | Tried |
| --- | --- | --- | --- |
| N550 | A dose is due in an hour, and the one after it is withheld beforehand. The course is next due in 13 hours. It was so before N465's fix too. | A withheld dose is weighed before other orders' doses have put the course off. | Going by the order's own due time mended this, but left a withheld dose due where the course had replaced another, which is worse. Weighing it after `spreadDoses` was not tried. |
| N551 | A dose by `IV` does not count against an order for "Intravenous route" or "IV stat". 0.5.0 does the same. | The table of routes has whole names only. | Going by the first word, which let a bolus complete an infusion (N464). |
| N552 | A patient who was never registered, left and came back is twice under "no registration". | N471's fix lists the first stay, and the older rule lists the chart. | Nothing |

**N550 and N551 are fixed.** Withheld doses are counted after all given ones, each only once it is the next. A route is found among any words, and only "infusion" or a side can make two uses of it differ. Such a dose goes under To sort.

**Tests.** `TestWithholdingTheDoseAfterNextLeavesTheNextDue`, `TestARouteWithFurtherWordsIsStillThatRoute` and `TestAnUnregisteredPatientWhoReturnsIsListedOnce`.
