# N473. An import just after a start was refused, with bad advice

**Found by** two tests that failed once each, on a loaded machine.

**It showed** as "its events are this site's own, from pages that have not come back", with the advice to give `--as-new`, on a server that lacked nothing.

**Cause.** The check for absent pages ran while the server was still reading its own disk.

**Fix.** While pages seem absent and the server has some still to read, the import waits, for up to `--wait`.

**Test.** `TestAServerThatIsReadingItsOwnDiskTakesNoPageForAbsent`. It is a race: it failed 4 times in 10 without the fix, and passed 20 in 20 with it.

**Cost.** A refusal in a rebuild can come later.
