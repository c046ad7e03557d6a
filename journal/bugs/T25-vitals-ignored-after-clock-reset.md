# T25: failing vital signs from a reset clock flag no board

Fixed. An independent tester (a model) found it.

**How it showed.** NEWS2 9 was dated 1970, and so was taken to come before a normal set.

**Cause.** Vital signs named no unstamped ones that their author had seen, so only clocks ordered them.

**Fix.** They name those that the chart shows. Where the order is still unknown, the chart takes the one with the higher flag, and has an alert. See [misdated records](../misdated-records.md).

**Test.** `TestAWrongClockNeverHidesTheWorseVitalSigns` and `TestVitalSignsNameTheUnstampedOnesThatTheyFollow`. Both fail on 0.7.0.

**Cost.** A set that is written with no server has an edge to each unstamped set on show, usually one.
