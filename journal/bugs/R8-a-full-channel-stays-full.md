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

## The second fix

Counting bytes by kind in `channel-jams` showed three more ways in which a jam fed itself:

- An author sent a late offer again through the same hub to the same holders, where it could only queue behind the first. The hub sends each five times: 1.5 MB in 4 s, against 0.3 as a rule. It now goes again at once only by another way, and otherwise after up to 10 s.
- A congested hub sent no batches, but put up to 32 KiB of posts in each answer to a Watch: 2 MB in 4 s. For the first 20 s of congestion at a busy site its answers now have none, unless a dose's form is calling.
- A phone with no hub could not tell that the channel was full, so it gave up its handshake, and searched. A dial that is answered late now shows it.

| Build | Copied at p99 | Lost with 18 phones |
| --- | --- | --- |
| 0.7.0 | 43 s | 3 |
| Before | 19 s | 2 |
| [N945's fix](N945-slow-hub-jams-for-good.md), and the third change | 20 s | 4 |
| That, and only the first | 17 s | 0 |
| That, and only the second | 19 s | 1 |
| All three | 5, 4, 5, 26, 12 and 21 s | 1, 0, 0, 1, 2, 0 |

Each figure is one run, at a load of 100 to 200 on 32 cores. The last row's first three builds were drafts. Its spread is as wide as most gaps between rows, so those show little.
In two of its slow runs the good hub stepped down by mistake; the third was not traced.

Side by side, at a load of about 170:

| Build | Copied at p99 | Lost with 18 phones | Airtime |
| --- | --- | --- | --- |
| 0.7.0 | 72 s | 57 | 99% |
| Before | 19, 20, 17 s | 1, 2, 1 | 94 to 98% |
| After | 16, 5, 5 s | 1, 0, 1 | 70 to 80% |

Those runs were made because one of the same build, at a load of 250, took 48 s and lost 11. It used only 64% of the air, so we think that it lacked CPU, but did not show that.

With 5 s of no Wi-Fi in real time, 40 s into an outage, copies took 13 s at p99, and had caught up 20 s later. On 0.7.0 they took 28 s, and were still behind after a minute.

**Tests.** `TestALateOfferGoesAgainAtOnceOnlyByAnotherWay`, `TestAHubOnAFullChannelAnswersWithNoPostsForAWhile` and `TestAPhoneWhoseDialIsAnsweredLateWaitsForThatHub`.

**What we left out.** Gathering a congested hub's replies for longer made no clear difference (3.6 s, one run). Nor did more patience with dials that nothing had answered, which would only delay passing over a dead hub.

**Still open.** Colleagues' records take a minute or more to catch up, since copies come first. In that last drill it was 108 s at p99, and 83 on 0.7.0. `TestACrowdCatchesUpSoonAfterASpellWithNoWifi` is expected to fail.

**Cost.** At a site of 24 phones or more, an offer that a phone's only hub really loses goes again up to 10 s later. While a hub's answers have no posts, its members' apps count colleagues as unheard.
On five seeds of the tests' crowd, that change alone cut the sum of the waits for copies by 5 to 43%, and raised that for colleagues' records by 11 to 47%. We kept it, since only an uncopied write can be lost.

## Since then

The jam rules and the timers that they restrained are deleted. See [senders go by the channel](../senders-go-by-the-channel.md). `TestACrowdCatchesUpSoonAfterAFaultOfTheChannel` passes, for copies and for colleagues' records.
