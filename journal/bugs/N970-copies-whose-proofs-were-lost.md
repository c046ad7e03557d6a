# N970: writes that were on three phones stayed local for a whole outage

**Found by** the simulator: seed 95000536, and then 20 of 20,000 schedules. **Fixed, but for N971 below.**

**Cause.** An author stores its proofs only now and then, so a power cut loses some, and so does a cut link. Offering the writes again mends that while holders have room.
A full holder is offered only the first write that it seems to lack, and is then shunned. At a large site it is in no crew, and is offered nothing. A holder that had locked a stretch could not recognise it at all.

**Fix.** An author that makes no progress asks six phones every 10 s which of its local writes they have, and offers each just those (`mesh/recall.go`). The answer is a hint: only the usual proof counts.
A holder recognises a locked stretch by checking its signatures, which are not locked, against the offered writes.

**What failed.** The first attempt left out locked stretches, and 3 of the 21 seeds still failed. It also shared the backlog's lane, which offers to full holders never left free.

**Tests.** The stories `copies-on-full-holders-are-found-after-a-power-cut` and `copies-that-are-locked-are-found-after-a-power-cut`.

**Cost.** One byte on each reply. A stuck author sends a question of about 50 bytes every 10 s, and takes five minutes to ask 180 phones. It asks nothing on a jammed channel.

## N971, fixed in part

If some of a locked stretch's writes have been saved, its author no longer has them to offer. On full holders the rest then stay local, though they are on three phones. Nothing is lost.

**Wrong guess.** That seed 41018136 showed this. In its trace every write of the stretch had been saved. The power cut undid the deletion of some, as a store may, and they came back as unsaved with no proofs.
A phone already stores the ids of its safe writes, so it now drops those again when it starts (`outbox.finishReleases`). That story failed on 6 of 80 seeds, and now fails on none of 300. It is `safe-writes-stay-gone-after-a-power-cut`, and `TestASafeWriteStaysSafeWhateverAPowerCutUndoes` failed before too.
No notice is given for such a write, since "safe" would be claimed at a later time than a server said it.

**Still open** is the case as it was first described. It takes the loss of the proofs, and then a server that dies with only part of the stretch saved. A story that aims at it fails on 4 of 150 seeds.
It cannot be fixed in the present formats. A holder can check the rest of a locked stretch only from the chain's head where that begins, and neither phone stores that.

**Tried.** The author offered the rest of the stretch, and a holder took that beyond its room if it had those ids locked. The story then failed on none of 60 seeds, against 6.
But the holder keeps both stretches, and so passes its budget, and a stolen phone could use the same door. That is a worse fault than a label which is too cautious, so it was left out.

| Option, not built | Why not |
| --- | --- |
| Vouch by id alone | A clone's different write under that id would be called copied. |
| Keep each write's hash outside the lock | A thief could test guesses at one write, and not only at a whole stretch. |
| The author keeps each chain's head where its outbox begins | It is a new stored record. After a power cut, the author does not know where its holders' chains began either. |
| Store the proofs before a write is called copied | It costs a second sync for each write, and a proof that is lost on the air leaves the same case. |
| Read the saved writes back from the author's history | A full phone may not have them. |

`TestStoriesOfKnownBugs` has that story, expected to fail.
