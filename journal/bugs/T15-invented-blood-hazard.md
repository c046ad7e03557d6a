# A phone that was shut invented a hazard of wrong blood

**Found by.** An independent tester (a model).

**How it showed.** A unit's group was corrected, and the unit given, while a phone was shut. Its board then showed a hazard that the server did not have.

**Cause.** The server lists a used unit only if it gives an alert there. The app neither fetched nor doubted any other.

**Fix.** A line names the units that its alerts rest on. They are needed like its own charts, so they are fetched, and the board and chart warn until then. Needing every unit that was given would keep boards in doubt, since unlisted charts fall behind whenever a page is skipped. The converse needs nothing: a unit whose alert the phone lacks is listed.

**Test.** `TestAHazardDoesNotRestOnAnOldChartOfAUnit`.

**Cost.** One small fetch for each such unit.
