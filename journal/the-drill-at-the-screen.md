# The drill, timed at the nurse's screen

*The marked commit* had 0.8.0's product under the new drill, and later timings are against it. **It was not kept, so its figures cannot be repeated.**
It was never a whole baseline: **with real apps, its drill did not get through Ridgeback on 16 cores.** See [what is left](#what-is-left).

## The problem

The drill said that Ridgeback settles in 22 s, while real apps doubted every dose for a minute or more. Its phones asked for no list, no chart and no roll call, and it skipped time as soon as the server's disk was whole.

## Real apps, or an imitation

The old drill had an imitation of 126 lines, which only subscribed to topics. Extending it would have been cheap to run. But it would have had its own idea of doubt, and needed rewriting with each change of the protocol, by whoever is being measured. It was not built.

So each phone runs the product's app, as a `Guest` on the drill's engine. The drill asks it three things: who is on the board, what is on a chart, and whether a dose that is due now would be doubted. Package `bedside` holds those to the drill's own record.

My first guess was that the fold would be the only cost. It was the first of six.

| Cost | How it showed | What was done | After |
| --- | --- | --- | --- |
| Folding long stays | Foreseen, and not measured | A guest folds the last 24 routine records | About a quarter of the drill's CPU in an outage |
| `Overtaken` is quadratic when every entry has waited, as in a batched history | 74% of the CPU | It looks at the newest first | Gone from the profile |
| A ward's first charts cost the server minutes, mostly for other wards' summaries | Not done after 160 s on a loaded machine | One app of each ward fetches them with the history, and the kept site has them | 206 s once, and 26 s in each run |
| Tidying the chart cache folds every chart again | 89% of the CPU in that fetch | A guest never tidies or saves | The fetch takes 126 s, and opening 180 apps about 30 s in place of 144 |
| With no server, each post has the app read every chart of its ward, which is over its 40,000 decoded entries | 84% of 16 cores | A guest keeps all decoded | 8% of a core for each app, on one ward of 30 |
| The same, without the decoding | 49% of the CPU | A guest subscribes again every 4 s, or when its patients change | 4.7% of a core, and still 90 MB |

One tidying of each ward's charts was tried against that memory. It saved 4%, and was taken out.

The decoding is a cost of the product too. A real app on a ward of Ridgeback's decodes most of its charts at each post of an outage. No phone was timed for that.

## Choices in the measures

- **`care_ready_s` hardly comes on 0.8.0.** A healthy app syncs every 4 s, and the measure allows 3. So `care_back_s` allows 8 s, to give the old design a number.
- **`watch_s`** bounds the ten minutes. Without it every test would take that long on the old design.
- **A missed time does not change the exit status,** unless `--strict` is given. Times depend on the machine, and promise 13 is only for Ridgeback's load. The verdict starts `PASS, BUT` and names each.
- **The tenth that opens at the start** runs through the outage, and is then booted on older charts. To keep it shut would have taken a tenth of the load off the outage.
- **A discharged patient on the server's board** was first taken for a wrong answer. Twice that was a false alarm: a move or a reading that is written beside a discharge rightly keeps the patient there. It is now wrong only if the row rests on fewer records than the phones held.
- **`cpu_slowdown`** stops and continues the process. A cgroup needs privilege, and a group for each thread.
- **Searches** were first charged without limit, and `narrow-channel` then fetched nothing for over 200 s. A phone now has one in its queue at a time. Before that it had not finished in 480 s; since, it has settled in 100 s and in 22.

## What 0.8.0's design scores

Each row is one run of seed 1, by `bench/targets.sh`. Drills ran side by side on cores of their own, on a virtual machine of 32 AMD EPYC cores. In the run that had `jam`, its cores waited for the host's for 7% of the time. `bench/results/marked.csv` has every figure. Times are in seconds, and a dash never came.

| Scenario | Care ready; back | Board | Spread | Settled | Rebuild: seen; protected, p99 | Outage: copied; seen, p99 | Its air | Lost for good; oldest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jam`, watched for 100 s | -; - | 15 | 90 | 16 | 105; 11 | 112; 135 | 0.97 | 0 |
| `narrow-channel`, the same | -; - | 24 | - | 22 | 112; 22 | 112; 195 | 0.98 | 402; 94 |
| `raid-in-pockets`, 120 s, on an earlier build | -; 109 | - | - | 304, of which 120 skipped | 65; 1.8 | 1,217; 202 | 1.0 | 13,327; 10,801 |
| `raid-in-pockets`, short history | | | | 7.3 | | 1,216; 254 | 0.99 | 15,142; 10,801 |
| `raid-in-the-dark`, short history | | | | 6.4 | | 4.6; 5.3 | 0.81 | 14,058; 10,800 |
| `raid`, short history | | | 1.9 | 1.7 | | The router is gone | | 36 of 36 pictures; no text |
| `raid-by-ward`, short history | | | 1.9 | 1.6 | | The same | | 37 of 38 pictures; no text |
| `wired-hubs`, short history | | 23 | | 23 | 37; 13 | 4.3; 43 | 1.0 | 0 |

The short histories have 20,000 events and were not watched. **The two raids in an outage miss promise 14. The two with a server miss promise 15, and not 14.** The earlier build differs from the marked commit only in not naming that promise for `raid-in-pockets`.

In `jam` and `narrow-channel`, neither the copies nor the view recovered. Their `run_s` is 5 s after the server's start, so they are watched with no writes. Even their ordinary day takes 0.8 to 0.9 of the air, and 10 s to show a dose.

The outage's air is far above the old drill's: it fills the channel even with hubs on a cable. The new costs are a roll call for each dose, the app's wider subscription, and searches. They were not measured apart, and a starved hub was not ruled out, though the drill noted no late turns.

| Files | Why they have no figures |
| --- | --- |
| `ridgeback-wifi`, and `raid-in-the-dark` at full size | Not through the outage's hops after 840 s, on 16 and 10 cores. Ridgeback was at the 45 GB that it had been allowed. |
| `outage-500` | Stopped at 400 s. The replacement had fetched nothing in its first 130 s. |
| `fast-wifi`, `no-limit`, `wired-hubs`, `small-server`, `tent-is-hit`, `two-days-dark`, `satellite` | Not run at full size: they have Ridgeback's history. |
| `six-weeks`, `six-weeks-grown`, `six-weeks-pockets`, `ten-times`, `outage-2000`, `phones-5000` | Not run: they are larger still. |
| `raid`, `raid-by-ward` at full size | Not run, for lack of time. |
| `small-server` with a short history | Stopped at 330 s, when it had fetched 19% in 75 s. |

## Against real processes

Four `lifeboat phone app` processes of 0.8.0, among 20 writers, were called as the screens call them. The drill played `four-wards` on the earlier build. Both had 24 phones, 300,000 events, about 40 writes a second, a minute's outage and no radio limit. They ran twice each, side by side on a very busy machine, with different generators.

| Seconds | Real apps | The drill |
| --- | --- | --- |
| Until doses are no longer doubted; `care_back_s` | 13.3, 17.8 | 21.9, 15.8 |
| Until the server's board and report | 10.3, 7.2 | 13.4, 7.8 |
| Until whole; settled | 3.3, 2.2 | 2.8, 1.3 |
| A dose on a board after the start: worst; p99 | 5.4, 5.7 | 5.9, 4.0 |
| The same before the fault | 4.9, 5.0 | 3.9, 3.0 |
| The same in the outage | 1.0, 1.0 | 7.3, 0.3 |

They agree to about the spread between two runs, but for the 7.3, which was not traced. The drill should be lower by a fold and a drawing. **Chromium was not compared.**

## What is left

Make a Ridgeback of apps fit, on top of the marked commit, and mark that. These are untried:

1. With no server, `Reread` has an app decode all its pages again for each chart that it owes. Share the decoded pages among phones, as `Shortcuts.Unfold` does. This is a guess at why hops are slow, so profile a hop first.
2. Each app has its own decoded copy of its ward's charts. Share the stored part, or keep only the old entries' tally.
3. Keep a site as it is just before the replacement starts, and generate days in parallel.
