# Long names, and 2,000 wristbands merged into one

**Found by** an independent tester (a model).

**Long names.** 5,000 writes, each with 32 names of the greatest length, had taken a server to 23 GB. F1's fix settles it. On real processes the server peaked at 444 MiB through three exports, and its replacement at 594. With all 160,000 names different, they peaked at 611 and 862 MiB.

**Merged wristbands.** This still showed: the list of patients took 29 s. It folded the whole family again for each of its wristbands.

**Fix.** The rows of a family with several wristbands are kept for the length of the export. The same list takes 0.3 s.

**Test.** `TestThePatientListDoesNotFoldAPatientAgainForEachWristband`.

**Cost.** Those rows' memory.
