# Ten checks that 0.6.0 left looser

A model that wrote none of those changes read each again. It made the check strict, or else looked for evidence that the old one was wrong.
The first five are from [the third reading](changed-checks-0.6.0-third.md).

| The check | Now | Why |
| --- | --- | --- |
| `sim/leftover.go` (N345) | Stricter | The excuse for forged void positions did not ask whether a sound copy was left. It now leaves out any position that is salvaged, or that a connected honest phone names. What remains is the case that no server can decide. |
| `check/judge`, an unknown author (N136) | The old one was wrong | Nobody had seen the excused case. `TestADiskThatHasLostAnEnrolmentStillShowsThatPhonesRecords` now makes it: the record is held, and its author's name is nowhere on the disk. |
| `sim/acts.go` (N282) | The old one was wrong | With the old rule, seed 81011502 fails on 0.6.0, as its author said. Promise 7 calls an act done once all the phones that the site has left hold it, and the excuse applies only where none is left. |
| A form whose trace cannot be read (N161) | The old one was wrong | It asked for an id that is only in the unreadable file. The test still demands the id of a form that can be read, no second write of any, and every first id afterwards. |
| A merged slip from the last stay (N390) | Replaced | Its lost cases had been put back, as expected failures under N394. Those tests went with the fold that guessed at stays, and this reading does not cover their successors. |
| The fold's growth (N553) | The old one was wrong | A slow first measurement raised the limit, and a slow second one failed it. The fold has no goroutine and no I/O, so its thread's time leaves out only the collector's background work. The test compiles on Windows again. |
| The memory of a long mission (K30) | As strict | Pooled buffers count again, under the same limit. The test runs on one core, since a pool keeps a buffer for each core that it has been used on. |
| The early chart (N397) | The old one was wrong | The manual had already promised an early chart with `large_missing`. The check still demands 503 of `?complete`, and holds any other answer to its exact lines. |
| The operator who revokes a lost closer (N421) | Stricter | The step was in the manual, so an operator who skipped it was wrong. But it was taken if *any* waiting phone needed it, and could end another's wait by chance. Now every waiting phone must need it. |
| The lost order (8d30df37) | Stricter | It ignored every answer during a rebuild. An order that must be in doubt now fails if it is ever due. A rebuild may rightly add doubt, so the other direction still waits. `serve` always sets `Care`, so a server without it was the wrong subject. |

## Tests that could pass in silence

`knownbug.Sometimes` let a test pass whether or not its bug showed, and six drawn stories used it. All six are fixed, and it is deleted. The stories are ordinary
ones now, but may drift off their cases. So each of the five faults of the product also has a test that sets its case up step by step. The sixth, N544, was the simulator's own.
