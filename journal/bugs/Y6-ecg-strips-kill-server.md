# Y6. A backlog of ECG strips killed a server of 1 GiB

**Found by** an independent tester (a model). **Fixed.**

**It showed** as a server that passed 1 GiB after 50 to 80 MB of strips, each a list of 5,000 numbers.

**Cause.** The tester guessed at compaction. A heap profile put only a sixth there, and three fifths in sealing copies for phones.
The model takes about 100 bytes for each value, up to a million values, and each lane ran several encoders at once on spans of up to 24 MB.

**Fix.** There are two parts.

- A body with over 64 values draws on a spare 65,536 for the whole run. Once those are gone, such bodies are zipped, and ordinary ones are still modelled. The format is the same.
- Each lane makes one message at a time from more than 6 MiB of bodies.

**Tried first.** Counting only commas, with no limit on the lanes. The peak fell from 1,158 to 830 MiB, but the same numbers in one text with spaces still took over 1,000. With both parts, three runs took 430 to 580 MiB.

**Tests.** `TestLongListsOfNumbersAreKeptOutOfTheModelAndOrdinaryBodiesAreNot` and `TestHeavyMessagesAreMadeOneAtATimeAndHoldUpNoOthers`. `TestTooMuchForAModelIsZipped` now reaches its limit with many short lists.

**Cost.** Long lists of numbers compress less well. That was not measured.
