# N53. A sign-in outlived a sign-out, on a server whose clock had lost time

**Found by** an independent tester (a model), from the code. Another model made it show.

**It showed** as a 200 after `--revoke console` at another server, with half an hour lost.

**Cause.** B6's fix spared any sign-in that seemed younger than the sign-out. That was meant for a blank replacement, and a clock that goes back makes every sign-in look young.

**Fix.** Only a sign-in that was made with no roster goes by its age. Any other ends at any sign-out that is news.

**Test.** `TestASignOutEndsASignInThoughTheClockLostTime`, which moves the file's time in place of the clock.

**Cost.** An operator who signs in at an old disk is signed out once, if an earlier sign-out then comes. A blank server's sign-in, and a token that waits in a folder, still go by their ages.
