# T28: a server's slow clock ends the doubt about a dose

Fixed. An independent tester (a model) found it.

**How it showed.** A replacement was 3 hours slow. It listed a phone as unheard, and called that phone's dose due.

**Cause.** The outage's end was taken from `Clock.Present`, the earlier of the server's time and the site's.

**Fix.** Silences are timed by `Clock.Believed`, as orders and doses are. A record that is dated a little after its stamp counts from the stamp.

**Test.** `TestAServersSlowClockDoesNotEndTheDoubt`. It fails on 0.7.0.

**Cost.** None known.
