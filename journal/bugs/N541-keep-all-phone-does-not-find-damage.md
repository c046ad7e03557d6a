# N541. A phone that keeps everything did not find damage to its newest page

**Found by** the simulator, seed 93009896. **Fixed.**

**It showed** as a `keep_all` phone that still lacked 17 records after three minutes of syncs, so that it could not have rebuilt the site alone.

**Cause.** The scrub read only whole pages and the runs that a phone had undertaken to keep. The damaged run was neither, so the phone went on reporting it.

**Tried, and undone.** Having such a phone's scrub take every run in turn. The story passed. But an independent tester (a model) damaged four photos on a running phone, and three then stayed missing even after a restart,
which without the change brings all four back.

**Why that failed.** After sending a phone something again, the server pauses for a sync period and then for twice as long each time, in case the phone is only dropping it for want of room.
The scrub finds one loss at a time, so the first photo came back and started the pause for the other three.

**Fix.** Every phone's scrub takes every run in turn, from a different place in each boot. A phone that sets a run aside says so, and that ends the pause.

**Test.** `TestAPhoneThatKeepsAllFindsItsDamagedPhotosAndIsSentThemAgain`. With the scrub alone it lacks three photos of four, as the tester saw.
