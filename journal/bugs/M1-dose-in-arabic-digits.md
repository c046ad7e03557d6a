# M1: a dose stayed in Arabic digits on a colleague's chart

An independent tester (a model) found it on 0.7.0. To someone who does not read Arabic, "٠٫١٥" can look like ".10".

**Cause.** Amounts were shown as typed.

**Fix.** `Record.Quantity` gives doses, rates, daily maximums, signs and results in the digits 0 to 9. It is done on reading, so stored records are mended. "١٫٢٥٠" becomes "1.25", since "1.250" could be read as thousands. A unit that is typed in Arabic stays as typed.

**Test.** `TestADoseInArabicDigitsIsShownInTheDigitsThatEveryoneReads`.
