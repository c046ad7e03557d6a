# N3951. A test looked only once for a false server's worker

**Found by** a hunt with slow storage and random waits between a test's steps, once, in `falseapp`. **Fixed** in the test.

**It showed** as a changed worker that never took over. The page's state was not kept, so the cause is from reading and from the server's log, and some 90 more rounds did not repeat it.

**Cause.** A browser looks for a new worker by itself, a few seconds after the app opens. The false server was rebuilding for two of those seconds, and then gives out no update.
Chromium joins a second look to one that is under way, so the test's only look could fail with the browser's.

**Fix.** The test looks until that server's worker is in place, as a browser does at each opening. Its first step now insists on that too, where it could pass with no worker at all.

**Test.** With the first look made during the rebuild, the old test failed twice of twice with the same message, and the new one passed twice.

We first took it for a takeover that hangs, since seven probes ran out of time while a worker was activating. Their limit was 25 s, and an update is paced to take 20.
