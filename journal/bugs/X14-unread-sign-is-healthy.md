# X14: a sign that could not be read scored as healthy

A review found it on 0.7.0. Oxygen "4 L/min" was room air, and systolic "60/40" left the earlier 120 in force.

**Cause.** The score could not tell an unreadable value from an absent one.

**Fix.** `Sign.In` has three answers. A number with its own unit is read. Anything else is marked on its line, and flags the patient until the sign is measured again. See [the design](../three-answers.md).

**Test.** `TestASignIsScoredHoweverItIsWrittenOrFlaggedAsUnread`.
