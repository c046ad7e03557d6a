# N460 to N463. Doses that drew no warning

**Found by** an independent tester (a model), in the app, in plain use.

| Id | It showed | Cause | Fix |
| --- | --- | --- | --- |
| N460 | An allergy to "Sulfonamide" did not warn of co-trimoxazole, though "Sulfonamides" did. So for five classes, and for the `allergy` alert. | A word loses its final "e" when it is read. A class's name lost its "s" after that, and so kept the "e". | The "e" goes after the "s" too. |
| N461 | Give was open for morphine 50 mg when the order was struck, and Record took it at one press. | Only standing orders were looked at. | A dose that names an order which is not on the chart warns. That covers a split too. |
| N462 | The first dose of an order that begins tomorrow drew no warning. | "Early" was only weighed against earlier doses. | It is weighed against the order's start. A dose from paper, before its order was written up, still does not warn. |
| N463 | "TT" matched neither an allergy to "TT" nor its own last dose. | Words of under three bytes were passed over. | A whole name that is among the other's words matches. |

**What these broke.** A second tester found two false warnings. N462's went by when the next dose was due, which an earlier dose moves, so a dose from paper was called early; it now goes by the order's start
(`TestADoseFromPaperIsNotEarlyForALaterOrder`). With N463's, an allergy of "NA" matched "diclofenac Na"; that name now matches nothing.
Taking "Na" for a salt came first, and parted "ceftriaxone Na injection" from its doses (`TestADoseCountsAgainstTheInjectionOfItsSalt`).

**Tests.** One each, in `clinic/unwarneddoses_test.go`. Each failed before its fix.

**Cost.** More warnings, and stored charts can gain an `allergy` alert.
