# A11. A phone with a full disk handed over nothing

**Found by** an independent tester (a model).

**It showed** as 20 local writes that never reached the server, from a phone that was running and in reach.

**Cause.** A phone sends nothing until its store has synced, and each boot and each term has something to store.

**Fix.** After four failed syncs the phone dials again and answers the welcome with `NoRoom`. It is then taken as a handover file is: its history is fetched and its stored writes are stamped. It is not fenced or heard, gets no receipt, and its copies stop counting. It shows no boot and sends no write that is not on its disk.

**Test.** `TestAPhoneWithAFullDiskHandsOverAndConfirmsNothing`, `TestAPhoneWithNoRoomHandsOverWhatItHadStored`, `TestAPhoneStopsCountingWhileItHasNoRoom`.

**Cost.** One new message. A 0.5.0 server hangs up on it, which leaves that phone no worse off. The phone's copies are made again elsewhere.
