# R24: shares from 0.6.0 had no checksums

**Found by** a review of the project's own records. **Fixed for shares that are still sound, on phones that have the room.**

**It showed** in a test of the decoder. If seven shares of one small page each turn to noise partway, the page stays missing, though enough of their symbols are right. [K2](K2-search-for-right-symbols.md) has three attempts at a search.

**Fix.** Checksums are not signed, so a phone can make them. The sweep that proves each share after a start adds them to any that has none.

| Option | Why not |
| --- | --- |
| A server sends every old share again | That is the whole history twice over, on the air, for 0.1% more data. |
| Add them whatever the room | K2 turned the idea down for this: a full phone would have to drop symbols that are counted. So a full phone waits for a later start. |

**Tests.** `TestAPhoneGivesItsOldSharesTheChecksumsThatAServerWould`. Nothing tells the right symbols of a share that was damaged first, short of trying every choice of starts against the seal: for seven shares of 128 symbols, about 10^14. So that is a limit of promise 1. `TestManyDamagedSharesWithNoChecksumsGiveNoPageUntilSoundOnesCome` holds that it gives no wrong page, and the remedy.

**Cost.** Each old share is written once more.
