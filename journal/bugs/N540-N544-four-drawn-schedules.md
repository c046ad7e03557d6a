# N540, and N542 to N544. Four drawn schedules that failed

**Found by** the simulator, in 50,000 fresh schedules. **Fixed.** The stories are in `sim/testdata`.

| Id | Seed | It shows |
| --- | --- | --- |
| N540 | 93002135 | A chart says `caught-up` while a write of a phone's copy is on its way. |
| N542 | 93010592 | After two servers' revocations, the history has every void event, and `except` still counts one. |
| N543 | 93017498 | After forged symbols and a closing, one phone does not erase itself. |
| N544 | 93048589 | One phone never finishes a sync. |

**N540's cause.** A backup on a second device looks like the phone after a restart, so the line stays heard as of the first device's report. A restarted phone has no write from before that report, but a copy can.

**Tried.** Taking a line for unheard at each new boot. The story then passed. It was not kept: every reload of an app would take the site out of `whole` until that phone's outbox is in, and there was no time to test that.

**N540's fix.** A line becomes unheard only if a new boot declares writes that the server lacks. A reload with an empty outbox changes nothing. One with unsent writes leaves the site `caught-up`
until they are in, which is true: their age is not known. `TestANewBootIsUnheardUntilItsWritesAreIn` has both cases.

**N542 had two causes.** A revoked phone was asked only for whole runs. If it had just an index, the server counted the void position and never learnt which event it was.
The same mistake was worse for a phone that had a page's essentials or slices: those bodies never came to review. It is now asked for each form (`TestARevokedPhonesVoidEssentialsComeToReview`, and the story `revoked-phone-with-a-void-index`).

We expected that to end seed 94017615 too, and it did not. There the only sign of the entry was the revoked server's own report, from when it had been a spare. It can be asked nothing more, and no replacement would ever hear that report, so it no longer counts (`revoked-spare-reported-a-void-entry`).

**N543.** A page was sealed in parts, and a phone had a sound share of one and a forged share of another. The server asked whether all had come proved, or all doubted. `Pile.Gave` now lets each position be either.

**N544 was the simulator's fault.** It asked a phone to sync, and the leader then learnt that the phone had been revoked. A revoked phone is rightly given no sync. The wait now ends for a phone that the leader's roster calls revoked, and for no other.
