# T5: a phone that is back in reach says Due before it has caught up

Fixed. An independent tester (a model) found it.

**How it showed.** Ask if given turned into Due as soon as there was a link, and stayed so until the saved dose came.

**Cause.** With a server, only a rebuild or a new term was a reason for doubt.

**Fix.** An old list, a chart that is behind, and a line that has yet to be folded after catching up are reasons too.

**What failed.** Doubting a chart because its board line was stale failed `TestAPhoneThatWasClosedShowsTheServersWardOrSaysWhatItLacks`. Doubting any stale line made a row flicker when its chart was opened.
The dose form at first warned of any old list, as after a minute in a pocket. It now fetches a new one first (`TestADoseFormFetchesAFreshListBeforeItWarns`).

**Test.** `TestAnAppThatIsBackInReachCallsNoGivenDoseDue`. It fails on 0.7.0.

**Cost.** An app that has been hidden for over 20 s says Ask if given until its list comes.
