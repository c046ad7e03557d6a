# R22. On real TCP, stamps in a rebuild took 10 s where 0.5.0's took 3

**Found by** a review of the project's own records. **The cause is found, and is neither TCP nor the server.** It is a wait of the command-line phone's, which stays.

## Repeated without ns-3

The machine was too busy for ns-3. So the same 180 phone processes shared one 16 Mbit/s queue, made by `tc` in a network namespace. They had three cores, at a low priority and a load of 70 to 150, which stretches any wait for a processor.
Each row is one run.

| Build | To stamped, p99, s | The phones' CPU in the rebuild, s |
| --- | --- | --- |
| 0.5.0 | 3.7 | 21 |
| 0.6.0 | 25.5 | 88 |
| 0.6.0, where each phone had made one write before the server started | 2.7 | 17 |
| The same again | 5.8 | 24 |
| This release | 87.6 | 155 |
| This release, with that earlier write | 5.3 | 31 |

The slow writes were not even `local`. On 0.6.0, the 31 phones that waited over 15 s all held slices of old pages. A dump of one such phone's stacks showed it in `recalled`.

**Cause.** From 0.6.0, any write by `lifeboat phone run` says that it has seen its chart's old merges and splits, or it would raise a false alert. To find those, the first write after a start decodes each old run that the write does not name anyway.
For a phone with three days of slices that takes 2.1 s of CPU, and later writes take 1 ms. The phone does nothing else meanwhile.
The benchmark starts all its phones just before the server, and 36 such phones share five cores: about 15 s of work. The app and the drill's phones make no such search.

**Wrong guesses.** A dial's timeout of 10 s, and receipts that wait for keepers.

## Tried

| Way | Result |
| --- | --- |
| Search one run at each tick, from the start | Built. The first write took 1.9 s against 2.7 when it came 3 s after the start, and 5 ms when it came after 25 s. So it does not help a program that starts and writes, which is the case here, and a phone that never writes would do the work too. It was not kept. |
| Search before taking writes or dialling | Not built. It hides the wait from the benchmark, and ends none. |
| Write before the search is done | Not built. A program's first writes would raise the false alerts again. |
| Store what was found | Not built, and it is what would end the wait. It is a list of wristbands, which must be erased with each run that the phone forgets, and must count in its budget. |

**Test.** `TestAProgramsFirstWriteWaitsForNoOldPage` is expected to fail.

## A server that said `rebuilding` with every event

Old pages' bodies count as events once they are stored, and are decoded last. The server says `rebuilding` until they are, unless [the directory lists them](../sealed-pages.md), and gives charts meanwhile. `TestEveryChartIsGivenWhileOldBodiesAreStillBeingDecoded` shows that state.
In the drill of the same site, decoding ended 10 to 12 s after settling. The fleet's 22 to 26 s are counted from an earlier moment, when the backlog was stamped. That run could not be repeated, so this is inferred.

The 22 s to stamp in `two-days-dark` were not looked into.
