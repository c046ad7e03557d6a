# What CI proves, and code that explains itself

## The problem

CI said that 55 rules could be turned off and caught, but it only compiled the edits. It had never run the race detector. The second decoder
skipped one format. And beside the codebases that we measure ourselves against, the code explained little: 0.3.0 had 509 parallel assignments, and no
package doc over 78 words.

All times here are from one 32-core machine that eight others were using.

## Playing every mutant

| Option | Cost | |
| --- | --- | --- |
| Search from seed 1 each time | 366 s on nine cores | Half are caught by seed 30, and the rarest at 1,198. |
| A stored story for each | Not built | 55 files that drift as timing changes, and each drift would fail CI for no fault. |
| **A stored seed, and the search if it misses** | 43 s, 12 at a time; 473 s of CPU | Drift costs time and fails nothing. |

All 55 were caught. The first run with stored seeds found a mutant that still matched its line and no longer compiled.

Seeds drift faster than we guessed. After checkpoints were added to the protocol, about 17 of them no longer caught their mutants, and the run took 44 minutes of
CPU. All 61 that there were by then were still caught. Each search had also taken every core, so it is now kept to six.

## The race detector

`go test -race ./...` found no race in the packages that it finished, and was the wrong check. After eight minutes the simulator, which has one goroutine, was
still going. Meanwhile the tests that matter most start the real binary, and that was built without the detector.

`scripts/race` sets `GOFLAGS=-race`, so that those builds have it too, and takes only the packages with goroutines. Reports go to files, since
most servers in those tests end by being killed. It takes 98 s, and also found no race. We had expected some. The likely reason is that
the core is only ever touched by one goroutine, and gives its jobs values that never change.

Its slowness did show a fault of another kind. `phone run` refuses a folder whose identity is damaged, and says to use `phone export`. But opening
the store starts to compact the damaged segment. When that had time to finish, the export saw no damage, said that the phone had never joined, and left its
writes where they were. A lost identity is now known by what the store still holds.

## Unpacking statements

A throwaway tool with type information split the parallel assignments and moved assignments out of `if` headers. It put the parts in an order in which none reads
what an earlier one wrote, and did 617 places by itself. It listed about 100 that it could not prove, mostly two calls in one line. Those were read, and split left to
right, but for swaps and a few whose order mattered. The simulator's traces were the same for the 60 seeds that were compared.

## The three judges

We set out to share one judge among the simulator, the drill and the fleet, and shared much less. They have different evidence. The simulator sees every disk after
every step, the drill has a record of each write, and the fleet has only digests, since its records must fit in 50 KB a machine. One judge would have been the
weakest of them, or three behind one interface. What does mean the same is now written once: the counts of broken promises and the reading of an export (drill and fleet),
and the names of faults and phones (all three). A test fails if the drill gains a fault that the simulator neither plays nor excuses.

## Using the idle cores

A run took 38 minutes on 32 cores. The 32 files of browser tests ran one after another. On four busy cores their times added up to 28 minutes, for 11 of CPU, and the longest took 197 s.

| Option | |
| --- | --- |
| Every step at once | Not built. Go's tests, the race detector and the browsers all have real deadlines, and each can fill the machine. |
| **One file of browser tests for every four cores** | Two cores still run one at a time. |
| **Mutants and the web's lint in the background, at the lowest priority** | They read no real clock, so load cannot fail them, and they yield to the tests that do. |

Side by side, a test could be given the port of another's server while that was down. An idle connection now holds each site's port. Of 5,000 requests for a free port,
36 got one of 50 ports that had merely been closed, and none got one of 50 that were held.

Load also showed a test that closed its browser before its answer to a dialog had been acknowledged. It now waits for that.

## Stories for the rare mutants, after all

Once schedules had copying between phones, one mutant was first caught at seed 2,702 of the 3,000 that CI plays. The next drift could have failed CI for no fault.
A mutant that takes over 300 seeds now has its shortened story stored, and that is played with 300 seeds before any search. A story that misses fails nothing.
After the next change of timing, that mutant's story caught it at the 15th seed. Another's story missed, and the search caught it at 726.

One that missed showed a real fault in its mutant. Shares had gained a second way to use doubted symbols, so the edit still fitted and no longer turned its rule off.
The mutant of a key's spellings escaped its shortened story and 2,115 schedules. A story written for it, of 20 rebuilds, catches it with 3 seeds in 100.
