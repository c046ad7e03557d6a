# Checks that excuse only what they name

Four checks could hide a fault.

| Check | What it let through | Now |
| --- | --- | --- |
| The independent check's exceptions | "3 missing entries, written off" excused any three writes, and three on every row of the board. | The client asks the server which writes those are, from the list of gaps and an export's first line. Only those are excused, and the count still bounds them. |
| Its list of wordings | A wording that 0.8.0 added was not in it, so a 45-minute run failed at its end. | A unit test reads the product's source for exceptions, and fails in a second. It found three more that the list lacked. |
| The simulator's known bugs | Any failure with the word "reordered" passed for one. | The one story left must fail at its own step, with its write locked on a holder. Seed 92000379 had the old words and another cause. |
| The daily term | No story lasted a day. | `day=5s` shortens it, in a quarter of the drawn stories. |

**What still goes by count.** If a site's exceptions change between a view and the question, nothing says which writes the old ones stood for. The verdict counts those views.
To pool all that a server had ever named would avoid that, but a rebuild names every position.

**The daily term and the checker.** The checker holds a standing to all that phones had when its server last opened a term. A roll call carries on through the daily term, which [R31](bugs/R31-open-page-holds-weeks.md) saw fail 32 of 300 schedules.
The checker now keeps the earlier time for that term alone. It tells one by its own evidence: the last term was open for a day, with no freeze, and no other server's lies between. Stories with no `day` are judged as before.
