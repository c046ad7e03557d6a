# Q19. A kit passed its check against a stick that it could not open

**Found by** an independent tester (a model).

**It showed** as exit 0 after checking 5 stale entries of 100.

**Cause.** Folders that the kit could not open were left out without a word.

**Fix.** The check fails, and names the kit that is needed. It only warns if they are earlier kits' folders beside one of this kit.

**Test.** `TestAKitFailsItsCheckAgainstAStickThatItCannotOpen`.

**What failed, or was set aside.** The first version failed on any such folder, and so would have failed the right kit on an ordinary stick after a second change.

**Cost.** None.
