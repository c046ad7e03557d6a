# N541. A phone that keeps everything did not find damage to its newest page

**Found by** the simulator, seed 93009896.

**It showed** as a `keep_all` phone that still lacked 17 records after three minutes of syncs, so that it could not have rebuilt the site alone.

**Cause.** The scrub read only whole pages and the runs that a phone had undertaken to keep. The damaged run was neither, so the phone went on reporting it.

**Fix.** Such a phone's scrub takes every run in turn.

**Test.** The story `keep-all-phone-with-damage`, which fails without the fix.

**Cost.** Such a phone reads one run at every sync.
