# N4202: forms passed in silence on a chart that might own a gap

**Found by** a review of [N1160](N1160-checks-pass-in-a-rebuild.md) (L11), and confirmed by test.

**How it showed.** A page was on no phone. An order against its allergy, a transfusion of the bag that it recalled, and a wristband that it had used all passed their checks. So did any order on a chart with the caution of phones that were given up unheard.

**Cause.** Forms asked only while the site was rebuilding, since asking for the site's gaps would have stopped every form.

**Fix.** The server already says which missing positions could be each chart's. A form asks if there are any, until they are found or written off. It also asks while a chart's or a bag's caution is unchecked, while a registration, merge, split or correction is missing, and before a dose with no order while a recent dose is missing.

**Tests.** `TestNoCheckPassesInSilenceOnAChartThatMayOwnAGap`, which also demands silence on other charts. `TestALostAllergyLeavesACautionUntilTheChartIsChecked` and `TestADoseWithNoOrderIsAskedAboutWhileARecentDoseIsMissing`.

**Cost.** One more press on those forms. After an import with gaps, that is every imported chart's. Phones that are only unheard still draw no question on an order, since that is the ordinary state for days after a rebuild.
