# Losses that the project had admitted

Earlier journals and the manual admitted some losses as limits. Each was tried again after 0.9.0's changes. "Stories" are the simulator's.

| What was admitted | Verdict | Evidence |
| --- | --- | --- |
| L1. A new write is on three to five phones until others sync | Fixed earlier, by spreading. A write of the last two sync periods can still go with all its holders. | `TestRaidsAndReturningServers`, `TestEveryWriteSpreads` |
| L3. Saved photos hardly spread | Fixed earlier: any fifth of the phones return one while there is room. | `TestAMissionsPicturesOutliveARaid`, and the stories `pictures-outlive-two-thirds` and `spread-of-a-picture` |
| L5. Phones that walk between hotspots carry almost nothing | Fixed earlier: a walker is given everything. | The cases of `TestEveryWriteSpreads` in which a phone walks |
| L6. Photos take the records' room | Fixed earlier: 15 months of pages come first, and longer shares give way. A saved picture is never cut below thick, so a site whose rate of records rises sharply still fills sooner. To take that room would lose saved pictures. | `TestDosesBecomeSafeWhenPhotosHaveNoRoom`, `TestAsRoomRunsOutPatientsInCareKeepTheLongestShares` |
| L7. What is recovered of a damaged page gets only spare room | **Was open, and is fixed.** | [N4251](bugs/N4251-recovered-scraps-get-no-room.md) |
| L9. A closing checks only the archive, which nothing can load | **Open.** Records that await review are now in it, in wrappers. | [N4253](bugs/N4253-no-way-back-from-an-archive.md) |
| L10. A rejected record can be lost for good | Fixed earlier: it is an entry, in a wrapper. Beyond 8 MiB of one author's, no phone need keep it, and spares now do. | `TestHeldAndRejectedEventsOutliveEveryPhoneThatFirstKeptThem`, [N3756](bugs/N3756-spare-lacks-unwrapped-records.md) |
| L30. A crawling disk is worse than a dead server | Fixed earlier. | The story `relay-beside-a-slow-disk`, `TestASpareRelievesALeaderWhoseDiskCrawls` |
| L43. Forged records can stay after a revocation | **The rescue's part was open, and is fixed.** No fix is possible for part of a page, a bare index, or a snapshot from before the revocation: a forgery and a true record are then the same evidence. The status counts the first two, and no chart marks their lines. | [N4252](bugs/N4252-rescue-believes-a-forged-page.md), [K42](bugs/K42-revoked-server-keeps-powers.md), [K46](bugs/K46-author-believed-about-its-body.md) |
| L44. A reader's writes join the history with its role | **Was open, and is fixed** for every write that a server knew of. | [N4250](bugs/N4250-unlisted-writes-join-with-their-role.md) |
| L50. The proof of a rebuild fails when it is most wanted | **The list of what is missing is fixed. The checkpoint is open.** | [N4255](bugs/N4255-later-server-lacks-the-missing-list.md), [N4254](bugs/N4254-checkpoint-unchecked-after-a-write-off.md) |

Two known issues were read again, and no new way was found. Each has an attempt on record that made things worse.

- [R17](bugs/R17-a-phone-passes-its-budget.md): a full phone keeps its budget only by dropping indexes that a rebuild needs, or by setting aside over a third of its room.
- [N971](bugs/N970-copies-whose-proofs-were-lost.md): a write that is on three phones is called local. To count a holder's word on the author's signature alone would call a clone's other write copied.

## After these changes

The simulator played 400 fresh schedules from seed 8,410,000, and 300 with pictures from 8,420,000. None broke a promise. The five mutants nearest to the changes were each caught.

On two earlier builds, seed 8,400,022 with pictures failed with a wait. A busy server had been sent a picture's body, and 30 s later its author had no receipt. That was not traced, and the seed no longer shows it.
