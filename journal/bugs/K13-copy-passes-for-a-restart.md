# K13. A copy of a phone passed for its restart

**Found by** the simulator, and then excused.

**Ending.** Fixed for a copied folder. Impossible for a copy that the device cannot notice.

**It showed** as a bare `whole` without a write that the original had made, out of reach, while its copy was connected.

**Cause.** The copy's list of boots goes on from the original's, exactly as after a crash.

**Fix.** `lifeboat phone run` notes its folder's mark until it stops. If it finds that note in another folder, it shows the last boot under another number. The server then gives the original a line of its own, and names it under `except` until it is heard. A phone that was stopped first can be moved as before.

**What cannot be fixed.** Take a browser's storage, or a whole disk, copied in one boot. In one world the device then crashed and started again; in the other the copy started, and the original is out of reach. The connecting device has the same bits, and the server the same messages. It must not doubt every restart for ever, so it is wrong in the second world until it hears the original. The simulator's copies are of that kind, so its excuse stays.

**Tests.** `TestACopyOfARunningPhoneDoesNotPassForItsRestart`, `TestOnlyACopyOfARunningPhoneIsTakenForOne`.

**Cost.** A phone that was killed, and whose folder was then moved or given to another owner, leaves that exception.
