# N600 (R5). Cyrillic and Latin spellings of a wristband are two patients

**Found by** an independent tester (a model). `М-2` on a Cyrillic keyboard and `M-2` on a Latin one look the same, and were two charts with no alert. An allergy on one was absent from the other.
It takes an outside system, an imported list, or two phones that are out of touch.

| Option | Verdict |
| --- | --- |
| Read twin letters as one in `record.KeyOf` | No. It would join stored charts on upgrade, and a site may have used Latin `P-1` and Cyrillic `Р-1` for two people. |
| Read both charts as one family | No. Every list and stored summary relies on a family's being tied by a record on both chains. |
| Ask only whether the twin has a chart | Taken. It is one more look in the index of spellings, and reads no chain. |

**Fix.** Each chart has a `lookalike` alert, until the two are merged or it is acknowledged. Find shows both, and Merge reaches the twin from either keyboard.

**Tests.** `TestWristbandsThatLookTheSameAlertEachOthersCharts`, and `charts.test.js`.

**Missed at first.** A wristband that mixed the two alphabets had the alert, but its twins did not, since only the two pure spellings were looked for. Every mixture of the first five such letters now is: one look for `P-1`, three for `MK-2`, and 31 at most. The test is `TestWristbandsThatMixAlphabetsAlertEachOthersCharts`.

A twin whose records were all corrected still draws an alert, since its chain is not read.
