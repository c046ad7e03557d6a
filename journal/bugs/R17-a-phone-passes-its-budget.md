# R17: a phone with a budget of 16 MB peaked at 23

**Found by** a drill. **Open.**

**R17's likely cause,** by reading and not by repeating it. Duty and shares may take 76.5% of the budget, which is 12.2 MB. Carried writes may take 4 MB, and duty is then taken as if they were not there.
Unanchored indexes may take 4 MB more. The store allows itself 15% of the budget, or 2.4 MB, beyond whatever is live. That comes to 22.6 MB.

**Tried: setting room aside for the indexes.** Four phones with budgets of 300 kB were filled, and then sent the index of 6,000 API writes. A folder stays within its budget while live records take up to 85% of it.

| Duty's part of the room | Live records | Writes that became safe |
| --- | --- | --- |
| 90%, as now | 108% | 1,600 |
| 60% | 84% | 1,024 |

So every site would stop saving over a third sooner, and room for carried writes would cost as much again. It was left out.
Each excess ends a loss or a stall: a rebuild needs the carried writes' room to make those very writes safe, and dropping the indexes was N581.

**Test.** `TestTheIndexesOfUnsafeWritesStayWithinAPhonesBudget` shows the indexes' part, and is expected to fail.
