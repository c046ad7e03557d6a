# N2506, N2600. A rebuild could undo a write-off

**Found by** the independent check, twice. **Fixed, with one limit.** Nothing was lost, and the site claimed less than it could.

**It showed** as a replacement that stayed `caught-up`, and waited for a phone that had been written off.

**Cause.** A write that is under an hour old shows that its phone is back at work, unless it is from before the write-off. That time was only in the memory of the server that made the write-off. So after a restart or a rebuild, a holder's copy of an earlier write undid it.
N2600's record did not show its cause, so that it is the same one is inferred. Of 300 drawn stories of its shape (a restore or restart, a write-off, a replacement) 16 failed in its way, and none does now.

**Fix.** Any server dates a write-off from what the roster already has: the opening of its term, and the stamp of the last position that its record names (`acts/date.go`).
In a rebuild that entry may come after the write. The write is then kept for later, unless it is newer than some entry that follows the write-off. Without that exception, a phone that came back long after its write-off would wait for one of the oldest pages, and its doses would not be allowed for.
A date that is still in the future is ignored, since it would make new writes look old.

| Option, not built | Why not |
| --- | --- |
| A time in the write-off's record | It is exact, and the right thing once the format may change. |
| A second sighting of the server, or a setting, that carries the time | The bytes would be valid, but it is a change of format under another name. |
| A new term for each write-off, whose opening dates it | It fences every phone, in the middle of a rebuild. |
| Ignore what holders bring | A hub often hands in a returned phone's new write first ([N1132](N1132-N1133-a-written-off-phone-comes-back.md)). |
| Count a write that cannot be placed as old | A phone that is really back would have its next dose shown as due. |

**Wrong guess.** That a holder's write always races the tail. Holders are asked after the tail's end, so the first tests of the race had no write at all. A holder's file does race it.

**Limit.** If nothing was stamped between the phone's last write and its write-off, in a term that was open before both, a later server cannot tell which came first. It waits for the phone again, which is the safe side.

**Tests.** `TestOnlyALaterWriteEndsAWriteOffOnAnyServer` tries a restart, a rebuild, a second rebuild, a holder's file and a leaver, each with a write from before, from after and from the outage. Six of its cases fail without the date, and one without the wait.
The two tests beside it fail without the exception and without the rule for fast clocks. The stories `write-off-outlives-its-server` and `write-off-soon-after-a-restore` failed before.
