# N346. The app could not scan some QR codes

**Found by** a browser test that failed in 2 of 73 runs: the phone never came to a replacement whose address it was shown.

**Cause.** About one code in 400 has something like a corner mark in its data, and the decoder tries only the likeliest three marks. The test's address has a random port.

**Fix.** If that fails, a reader that tries every three marks is used. It read all of 795 drawn codes, where the first missed 2.

**What failed.** The decoder's own "try harder", other scales and other rotations.

**Not proved.** One in 400 is rarer than the test's failures, and we did not catch the screen of a failing run. So there may be a second cause. The test now waits for "Looking there", which will tell the two apart.

**Test.** `TestACodeWithAFalseCornerMarkIsRead`.

**Cost.** A frame with no code is searched twice.
