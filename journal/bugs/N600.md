# N600: Cyrillic and Latin spellings of a wristband are two patients

Open. A tester (a model) found it.

`М-2` on a Cyrillic keyboard and `M-2` on a Latin one look the same, and are two charts with no alert. Find and Register take one for the other if the phone already has that chart.
So it takes an outside system, an imported list, or two phones that are out of touch. A scanned wristband is always spelt one way.

| Option | Why not yet |
| --- | --- |
| Read twin letters as one in `record.KeyOf` | It would join stored charts on upgrade. A site may have used Latin `P-1` and Cyrillic `Р-1` for two people. An unknown patient has no name to disagree with, so that could go unmarked. |
| Raise an alert on both charts | It is probably the right design. But every fold, stored summary and app would have to follow a chart's twins as well as its other spellings. |

**Test.** `TestAWristbandIsOnePatientsInLatinAndInCyrillic` is expected to fail. Either option would pass it.
