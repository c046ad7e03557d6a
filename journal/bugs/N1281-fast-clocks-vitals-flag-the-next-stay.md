# N1281: vital signs from a fast clock flag the patient's next stay

**Found by** the charts' judge, at seed 7206865. It is in 0.8.0 too. **Fixed.**

A sleeping phone's clock went three hours ahead. Its vital signs, taken before a discharge, were then dated just before the patient's return, and flagged the new stay with no mark.

- Fluids and results from an unchecked clock already went under To sort there. Vital signs now do too.
- That alone changed nothing for the whole story. The same phone had written an order, which staff filed under the earlier stay, and any filing settled the vital signs before it. A filing under a discharge no longer settles those from an unchecked clock.

In 1,000 stories, staff answer To sort 58 times in place of 55. The 38 stories with no outage and no slip still need no sorting.

**Test:** `a-fast-clock-puts-vitals-in-the-next-stay.json` and `a-fast-clocks-vitals-outlast-the-filing-of-its-order.json` among the judge's stories.
