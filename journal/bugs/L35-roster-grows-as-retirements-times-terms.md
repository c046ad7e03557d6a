# L35. The roster grew as retirements times terms

**Found by** a review of the project's own records.

**How it showed.** A drill with 168 terms and 1,000 retirements had a roster of over 1 MiB, which every replacement must fetch before it starts.

**Cause.** The record that ends a retirement trusts the phone's writes in every earlier term, and listed each.

**Fix.** It lists the terms [since the phone's enrolment](../long-roster.md#a-roster-of-a-thousand-retirements). No message changes.

**Test.** `TestARetirementListsOnlyTheTermsOfItsPhonesTime`.

**Not changed.** The same record had three more items. A removed language frees no room, since the roster only grows. A phone on a 500 ms link uploads 4 KiB a round trip. The [slow 2 MiB body](N397-check-refuses-an-early-chart.md) was not replayed.
