# R8: with no server, a channel that filled once stayed full

**Found by** one drill on a loaded machine, which lost 31 writes. **Repeated, and mostly fixed.**

**Repeated** with `tent-is-hit`, seed 4737, cut to an outage of 85 s. Each of three passing faults tipped it over, and it was still behind when 18 phones were destroyed, 30 to 55 s after the fault had ended.
The lost writes were all still local, so the drill said PASS.

| Fault | Lost, before | After | Copied at p99, before | After |
| --- | --- | --- | --- | --- |
| None | 0, 0 | 0 | 0.5 s, 1.0 s | 0.9 s |
| 10 s at 2 Mbit/s (`channel-jams`) | 52, 116 | 0 | 57 s, 64 s | 5 s |
| The phones' process stopped for 0.9 s of each of 12 s | 13, 11 | 0 | 47 s, 52 s | 11 s |
| 5 s with no Wi-Fi | 85 | 0 | 58 s | 31 s |

Each figure is one run, on a machine with a load of 100 to 230 on 32 cores. The two faults of the channel fall in skipped time, so they amount to a backlog of 700 writes and every timeout due at once.

**Cause.** Counting messages showed it. On a full channel every hub and holder is late, and each remedy for a late one takes air:

- Hubs called their holders late, and told all 180 members of each new crew: up to 1,450 such messages in 4 s, against 400 offers.
- Members marked good hubs down for five minutes, closed links whose answer was only queued, searched, and dialled others.
- One good hub after another called itself slow.

The phones ended on eight hubs. With so few offers in each batch, the ordinary load no longer fitted, so the state kept itself up.

**Fix.** A late answer is told from an absent one (`mesh/jam.go`). For up to a minute of late answers a phone neither dials, searches nor marks a hub down. A hub that sends anything is not gone.
A hub whose late proofs come is forgiven, so authors come back to one. A holder is late only beside the others. Only the best hub steps down, and its members leave once they have another.

**Tests.** `mesh/jam_test.go`, and the scenario `channel-jams`, which CI does not play.

**What failed.** Longer timeouts alone still lost 11 after the 5 s with no Wi-Fi. The earlier guess, that strays were offered again, was not needed to explain it.

**Left.** Copies still take tens of seconds to catch up, and colleagues' records longer; apps count phones as unheard meanwhile. `hub-turns-slow` went only from 76 s to 56 s at p99, on a draft of this fix.

**Cost.** At 180 phones, a link to a dead hub is closed after 17 s and not 8, though another is used and dialled as soon as before. A whole crew that goes silent together is replaced after 6.5 s and not 2.
A phone may have no second hub until a jam is over.
