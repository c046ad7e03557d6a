# M14: a restored phone's lost writes were listed after its later ones

**Found by** an independent tester (a model), in a drill of 120 phones. **Fixed for restored and damaged phones, with [N924](N924-lost-boots-listed-last.md). It stays for two leaders.**

**Cause.** The phone's new boot is linked to the last write that it still has. Holders then bring the lost ones, and no link leads to those.

**Fix.** When a holder brings a write, the server looks for a boot that its phone began without it. If that boot's first write is the later by the phone's clock, a note puts the lost one before it. Every later server goes by the note.
There is none if the write had seen that far, or its clock had been set back.

**Why a clock.** A restore and a clone leave the same links, and a clone's two branches go on side by side. Putting one branch first would move a new write before what it had seen.
Writes that a phone sends itself are left alone: it has not lost those, and a handset that a backup was put on may have any time.

**Two leaders.** [K15](K15-later-write-listed-first.md) shows that no rule can order their safe writes. The chart has an alert.

**Test.** `TestWritesThatARestoredPhoneLostAreListedBeforeItsLaterOnes`.

**Cost.** About 25 bytes on each such entry, before compression.

## Why two leaders cannot be fixed

Leaders A and B each have three phones, and cannot hear each other. A makes X safe, and B makes Y safe. In one history X is safe before Y is sent, and in the other Y is safe before X is sent.
Shift one side's clocks to match, and every server and phone has the same inputs in both. So any rule lists them one way, and is wrong once. Refusing either write would stop care on a side that may be the only one left.

Weaving the two terms by their stamps would be right where both clocks are. It would be wrong after an ordinary replacement with a slow clock, which is right today. It was not built.

So it is a limit of promise 3. `TestAWriteThatIsListedBeforeAnotherLeadersSafeOneRaisesAnAlert` holds the warning.
