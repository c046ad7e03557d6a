# A busy app stopped the phone that it ran on

**Found by** a review of a drill's CPU profile, after `ridgeback-wifi` had copied writes in 12 s at p99.

**Cause.** The engine's output waited for the app to take each report, and the app held the engine while it decoded a page. A dose's form kept the app busy for a time that grew with the square of the outage. On a hub or a holder, the whole site waited.

**Fix.** Reports have their own goroutine, pages are decoded with the engine free, and a form reads each chart once and is tried only when it may know more. [The air with no server](../the-air-with-no-server.md) has the figures.

**Tests.** `TestABusyAppHoldsUpNothingThatThePhoneSends`, `TestTheEngineGoesOnWhileItsAppDecodesAnItem`, `TestAFormsWorkDoesNotGrowWithTheDosesThatColleaguesList` and `TestAFormThatWaitsForAColleagueSeldomFoldsItsChart`.

**Cost.** A form that is waiting for a colleague may notice another doubt up to 400 ms later. A browser has one thread, so there only the form's changes help.
