# When a pocketed phone may sleep

## The problem

A phone that keeps its link pings every 2.5 s, and so could never be suspended. The drill had a stand-in for sleep: 30 s awake in each 300, by the drill's own rota.
That is 10%, and it was not the product's code.

## The design

`core/quiet` is a small pure timer inside the engine, so the simulator, the drill and a shell all run the same decisions. [The manual](../docs/guide/android.md#limits) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| When is a round over? | A fixed time wastes nearly all of it. "When the link is silent" never comes for a keeper at a busy site. "At the end of the sync" leaves the last report unread, and the phone has not heard whether there is a rebuild. | Half a second after the sync the phone pings. The answer shows that the report was read, and has the rebuild's news. It needs no new message. |
| Which clock? | Go's monotonic clock stops while Android is suspended. | Sleep goes by the calendar, and any step back ends it. The engine's monotonic clock is `CLOCK_BOOTTIME`. An alarm always starts a round. |
| A rebuild that is short of phones for good | Staying awake for it would flatten every battery on the site. | Two periods after the shortfall last changed, every phone that can wake has done so. |
| Are sleepers hubs? | A new rank in `wire.Hub` would change a stored record, and each change of rank is a message to every phone. | A charging phone ranks as powered. A sleeping one closes its ports, so a caller wastes no handshake. |
| How does a waking phone become a holder? | An idle phone waited 9 to 36 s for the rush to pass before dialling a hub, which is longer than a round. | A phone in a round dials at once. Wakings are spread out already. |
| What shows that a phone copies while locked? | The shell could report that it has the battery exemption, but some makers' phones ignore it. | Only a sync that really followed a sleep, off the charger, counts. |

Only the chosen options were built, so there are no figures for the others.

## Figures

Single runs on three busy cores, with the drill's stores in memory. The target was under 2% awake.

| | Awake, mean | Worst phone | Bytes a day |
| --- | --- | --- | --- |
| `ridgeback-quiet`, 5 writes a second | 0.27% | 0.51% | 22 MB |
| The same at 60 | 0.45% | 1.01% | 152 MB |
| At 5, with no server, over 120 s | 1.24% | 8.96% | 4 MB |

A round takes about 0.8 s, of which the wait after the sync is 0.5 s. The blank server was `whole` within 336 s of its start at the peak rate.
In the outage, writes were copied in 0.8 s at p99, but seen by the whole ward only in 4.7 s, against a target of 2. Screens come on all the time in this scenario,
and each must first find a hub, which is the likely cause. That was not checked against a run without the quiet mode.

On real processes at the real period: a blank server was `whole` after 276 s. With no server, an author stayed awake for 317 s until two sleepers had
taken its write, and they brought it to a blank server 292 s after that started.

## Wrong guesses

- The first version never slept, and the second never reported a locked copy. Each lacked one line, and the test on real processes caught both.
- At the real period, no phone in that test ever woke. The engine was not at fault. The test stops a sleeping phone's process, and stopped processes
  are hung up when the terminal's shell that started them exits.

## Left open

A phone that is taken home with a write that has no copies stays awake on its owner's Wi-Fi. It cannot tell that network from the site's with every hub asleep.

## The figures of 0.7.0, with their method

`lifeboat drill bench/scenarios/ridgeback-quiet.json` plays a night at Ridgeback: 180 phones on one access point, 120 of them in lockers, and 5 writes a second.

| An idle pocketed phone | Measured over | Awake, mean | Awake, the worst phone | Bytes a day, at that rate |
| --- | --- | --- | --- | --- |
| At 5 writes a second, about the mission's mean | 600 s | 0.27% | 0.51% | 22 MB |
| At 60, its peak | 600 s | 0.45% | 1.0% | 152 MB |
| At 5, with no server | 120 s | 1.2% | 9.0% | 4 MB |

Each is one run, on three cores of a busy machine, with the stores in memory. A real phone's disk, and the waking of its Wi-Fi, will add to the time.
The drill's phones run the engine alone, so the bytes leave out the list of charts and the charts that the app also asks for.

On real processes, with five locked phones that nobody touches, a blank server was `whole` after 276 s. The test stops each process while it sleeps:

    go test ./internal/harness/e2e -run TimersAlone -v -timeout 30m -pocket-period 5m
