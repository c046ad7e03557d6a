# J3 to J6: what the simulator excused, and four bugs behind that

**Found by** a review of the judges. The bugs were found by the simulator, within 500 schedules of each excuse's being narrowed. Each story fails without its fix.

| Id | It now demands | Still excused |
| --- | --- | --- |
| J3 | Before budgets are lifted, each write is copied if enough phones have room for it. That includes a cloned, damaged or retiring author's. | Faults end first. A write whose own record is damaged (seed 93000108). A clone that calls local what its twin has copied to phones that are now full (93000191). Such phones are not counted on as holders. |
| J4 | It looks for a standby all through its wait. | |
| J5 | An author posts all that it saved in its last 10 s with a server, whatever it calls unposted. | An earlier boot, a body over 32 KiB, and what it saved within 10 s of a forward step of its clock (seeds 92000010, 95000048 and 95000199). Colleagues then doubt their doses. |
| J6 | The deadline for safe holds while any three phones have no budget. | `whole` for an unlisted phone after a theft, and all that is not simulated |

| Bug | Cause | Fix | Story |
| --- | --- | --- | --- |
| N860: colleagues lacked a just-saved record for a whole outage, and doubted their doses | Only writes that were still in memory were kept for posting. | Read it from the disk as it leaves the outbox. | `live-saved-write-that-left-memory` |
| N861: the same, after a phone came back into reach | The 12 s ran from the writing, and not the saving. This one was found by reading. | They run from the saving. | `live-write-saved-long-after-it-was-made` |
| N862: writes that fitted were never copied | A declined parcel under 1 KB was offered again whole, for ever. | It is halved like any other. | `copies-in-smaller-parcels-fit-a-tiny-room` |
| N863: a write on three phones stayed local | A holder with no room left would not vouch for what it had. | Only a retiring one refuses. | `copies-on-a-full-holder-still-count` |

**What failed.** N861 was first timed by the phone's steady clock. A drill's skipped time does not move that, so minutes of writes were posted at once, and jammed the channel. It goes by the site's time.

**A wrong guess.** Three failures of J3 were the checker's: one author gets only half of a holder's room. The promises now say so.

**Cost.** A write that has left memory is read once more when it becomes safe.

Seed 95000536 was a fifth bug, [N970](N970-copies-whose-proofs-were-lost.md).
