# N4601: no early board if the essentials outrun the snapshot

**Found by** the independent check, in its act of a long past. **It is open.** Nothing is lost, and no answer is wrong.

**It showed** as a replacement that refused the board and the stock of blood for the whole 13 s that 24 pages took to come back. It did so in 5 runs of 6 on `2be14f5b`, and in one run on each of six other builds, back to `9993d0f5`.

**Cause.** `Server.ForCare` gives the early lists only from a snapshot. `Consultant.Seek` takes one only while 16 of its pages lack their essential records.
That past is nearly all notes, so its essentials are small, and are back within half a second. A build that logged each look showed only 11 pages lacking them at the first. So no snapshot is taken, though every phone offers one. It is a race, which a site with more essential records is less likely to lose.

**Wrong guesses.** That a recent change had caused it, that a phone had been measured as slow, and that the phones had no snapshot yet. The same phones' folders gave an early board at once when they were started afresh.

**No fix was tried,** since the cause was found minutes before the release's last change. There are two ways: weigh a snapshot by the pages that are not whole, which costs air in more rebuilds, or let `ForCare` do without one once every essential record is back.

**Test.** `TestASnapshotIsTakenThoughTheEssentialsCameFirst` is expected to fail. So is the claim "the board and the stock come before a long past is back" of `check local`, in most runs.
