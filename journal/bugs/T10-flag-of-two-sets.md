# T10: a flag from two sets of vital signs is only on its author's board

Fixed. An independent tester (a model) found it.

**How it showed.** With no server, NEWS2 4 and then 4 more made See now for the author, and no flag for the ward.

**Cause.** Only the set that crossed the line was marked urgent, and boards get no others.

**Fix.** A set is urgent if it gives or replaces any reading that has points. A board then has the same points for each sign as the chart.

**Test.** `TestABoardHasAFlagThatTwoSetsAddUpTo`. It fails on 0.7.0.

**Cost.** More sets go to the whole ward in an outage. The airtime was not measured. Other programs must still set `urgent` themselves.
