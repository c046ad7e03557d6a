# A quicker CI

## The problem

`.ci/run` took 29 minutes for 0.8.0. Its stages ran one after another, and most of them left most of 32 cores idle:
the browser tests wait for pages, the race detector has a few long packages, and each build of the app spends a minute
or two compressing it. A run that long is made seldom, so a fault in a merge is found late.

## What was changed

All figures are from a 32-core machine that was doing other work, with a load of 100 or more. They compare roughly.

| Change | Before | After |
| --- | --- | --- |
| Stages run side by side (`scripts/jobs.sh`) | Go tests, 6 minutes, and then the rest | Go and browser tests together end after 9 to 11 minutes |
| Browser test files run twelve at a time | 3,539 s, summed over the files | 9.5 minutes |
| Builds that a test only patches and starts compress it less (`LIFEBOAT_QUICK_APP=1`) | 60 to 120 s each | 2.6 s |
| The other releases are built while the app is | In turn | Not timed alone |
| The tests of upgrades run at once | 382 s in turn | Not timed alone |
| The searches for mutants run several at a time | In turn | Not timed alone |

No check was dropped. The quick app is 4.46 MB against 3.34 MB, so the app that ships, and whose size is tested, is
still compressed fully.

Work that only computes, such as the linters and the simulator, runs at a lower priority than tests with real
processes and sockets. Otherwise it would starve them, and they would fail by chance.

## What it costs

The machine is now fully loaded while the timed tests run, and that finds faults in the tests themselves. The drill's
measure of frozen phones counted every write in the freeze's window. Under load the freeze began a tenth of a second
late, so the frozen phones' own last writes were counted, with a wait of 12 s. It failed 7 runs of 8 at a load of 120
and none of 8 at a load of 50. Our first guess was the new rule that puts copies in two wards, since the test freezes a whole ward.
It was wrong: the number of samples rose as the number of skipped writes fell, which no change to keepers explains.

The quick app's size is not checked, and everyone used it. So several merges together took the real app 17 KB over its
limit, and only the full run showed it. Six more packages are now built without inlining, which gives 3,489,177 bytes. Doing
the same to `reflect` and `x/text` instead gave 3.44 MB, and to all of `clinic` 3.37 MB, but folds and coding run through
those. `BenchmarkPatient/2000` in WebAssembly, timed in turn three times on a shared machine, took 38, 38 and 42 ms as it was,
and 40, 41 and 43 with neither those libraries nor the clinic's rules inlined (3.32 MB). So only the libraries and the small
formats were added, which gives 3.42 MB. The relay, spreading and descriptors then took it to 3,575,124 bytes, so the clinic's rules
followed after all: 3.49 MB, for that 7% of a fold. The next merges passed the limit again, with no new import. Compressed by itself, no package but
the runtime is over 130 KB, and the generic sorts together are about 70 KB, so there was no one thing to cut. **The limit was raised to 3.8 MB,**
and the clinic's rules are inlined again: a phone folds all day, and fetches the app once for each release. At 180 phones each 100 KB is
7 s of a 20 Mbit/s channel.

## A failure by chance

`planted.test.js` once found a box of the console gone as it typed. It pressed the Overview tab, and waited for that to be the open one,
which it already was. The address then changed from no screen's name to `#overview`, and the console drew the screen afresh.
An operator would have lost what was typed in the same way. The console now leaves an open screen alone. The first guess, that
a refresh replaces boxes when a warning appears, was wrong: no text box is in the part that is refreshed.

## Part of it was undone

On a fresh machine, two tests failed in one run. One was [a real race](bugs/idle-mirror-misses-records.md). The other was probably
[a slow disk](browser-tests-and-chance.md): a low priority keeps a build off the cores, but not off the disk. So the builds, linters and
mutants now end before the tests with real deadlines begin.

The race detector's stage ran up to 32 packages at once, each with up to 32 tests. Beside other work, at a load of 180, four tests of the
API failed together, as they would if their servers had stood still for seconds. It now runs five packages of twelve tests, and the
tests on a false clock yield to those. Neither change was timed apart. We chose a run that passes over one of 18 minutes.

The plain tests then failed, we think in the same way, with nothing else on the machine: a heavy chart's doses were called late, as they are
when a term ends among them. So fewer of those run at once too. The API's tests share one process with their servers, and have no
spare, so those servers no longer end a term after a pause. The host's own tests still cover pauses.

In the same run, `TestNoActClosesAWayBackFromAGap` found the night's record at a new position, when the holders alone rebuilt a site
whose power was cut as the night's phones came back. By the logs, those had no server yet, so we think that they gave the holders
the write without its stamp. That was not reproduced, and a second reader put it at 85%. After a cut of that one step, a way that does
not promise the record may now give it in a later term. It was [later reproduced](go-tests-and-chance.md), and the test now demands the old position back.

The next run lost a page from the phones before its author had heard that it was safe, so three of its four records came back. One such
test waited for empty outboxes already, and now all three do.

One mutant stopped being caught: without the server's copies for a holder's sake, N2500's fix brought the same copies at the next sync.
More phones did not bring the failure back, in 720 tries. A sync period of five minutes did, in 4 seeds of 36, so it has a story of its own.

## What is left

The race detector takes 86 CPU-minutes, and 8 m 43 s under load. The Go tests take about 4,000 CPU-seconds. A much
shorter run needs less work, and not more cores.
