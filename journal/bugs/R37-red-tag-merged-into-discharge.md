# R37. A red tag is merged into a discharged chart

**Found by** a review. A red triage on an unregistered tag came just before the discharge of the wristband that it was later merged into. The patient left every board with no alert.

**Cause.** N94 took such a tag for a mistyped number unless six quiet hours lay before it. But the discharge gave no time, so it may have been a forgotten one, and the tag a return.

**Fix.** A red or yellow triage there goes under To sort, unless the stay has later care of its own, or the discharge gives a time.

**What failed.** Doing so for any triage. A black one on a mistyped tag then brought a patient back, which `TestMergingAMistypedWristbandReadmitsNobody` forbids.
`TestOneFilingSettlesWhatIsToSort` then showed an older fault: a return that was filed between two discharges took in paperwork from before the first. `periodByTime` no longer does that.

**Tests.** `TestARedTagThatIsMergedIntoADischargedChartIsNotDroppedInSilence`. `TestAMergeOfTwoDischargedWristbandsBringsNobodyBack` lost the one story that demanded this fault.

**Cost.** One press when it really was a slip.
