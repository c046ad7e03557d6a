# After a pause of 3 s, one phone could read the whole history

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** At a server that had run for over a week, with 4 of 8 phones on, one phone gave all 300 ten-day-old notes after a pause.

**Cause.** That of [S25](S25-pause-stops-saving.md). The absent phones seemed silent for a week, and left the site's size. A site of under five phones keeps every page readable.

**Fix.** [A pause forgets nothing](../a-pause-forgets-nothing.md). Time for which the server was off or asleep is not silence either.

**Test.** `TestANewTermForgetsNoPhoneThatIsOffShift`, `TestAServerThatHasSleptForAWeekDoesNotTakeItsSiteForATinyOne`.

**Cost.** None known.
