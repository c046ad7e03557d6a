# A rescue could not open writes that were copied seconds ago

**Found by** an independent tester (a model).

**How it showed.** An allergy and a dose were `copied` on two holders, and their author was destroyed. A rescue from five phones had neither, even with the kit.
R20 is the same loss on any phone, once it has carried a write for a day.

**Cause.** A phone locked what it carried for the servers' handover key alone, and a rescue tried no key at all.

**Fix.** The phone also seals each lock's key for the rescue key of three phones, in a trailer, so stored stretches still open. A rescue tries that key, and with the kit the handover keys too, which opens what 0.7.0 locked.

**What failed.** I first used the key of the phone's rescue file, which at a site of three takes two phones. Two holders could then read what they carried, and `TestHoldersKeepAndCarryRecordsThatTheyCanNeitherReadNorWrite` failed.

**Test.** `TestARescueGetsWhatHoldersCarryOrItsNewSiteSaysThatItLacksThat`.

**Cost.** 96 bytes for each locked stretch. Three stolen phones now open all that they carry, as they already opened a holder's runs.
