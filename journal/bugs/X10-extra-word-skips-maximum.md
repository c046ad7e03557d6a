# X10: "Morphine inj" had no maximum

An independent tester (a model) found it on 0.7.0. Ten times the maximum was recorded at the first press.

**Cause.** Maximums were looked up by the whole name, while a class was enough to silence the warning of an unknown drug.

**Fix.** A name has the maximums of every listed drug in it, and its doses count towards their daily totals. A word that is left over stops the form. See [the design](../three-answers.md).

**Test.** `TestAMaximumHoldsHoweverItsDrugIsWritten`.
