# W5: referred dose leaves order due

- **Found by:** an independent tester (a model).
- **How it showed:** A dose in a later file left the continued order due.
- **Cause:** Every dose travelled as under no order, which reads as a top-up.
- **Fix:** A dose names the first order of its course, and is filed under the order here that continues it, or a retyped one of the same shape. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestADoseGivenElsewhereCountsAgainstItsOrderHere`, which fails on 0.7.0.
- **Cost:** Two more fields on a copied dose.
