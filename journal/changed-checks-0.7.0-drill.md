# Is the drill as hard as 0.6.0's?

A model that wrote none of it read every change to `internal/harness/drill` between 59229fb and 71b4fec6, except the tests of the new parts. The verdicts are model-labelled.
The radio, the gauge and the older scenarios are as hard as they were. The judge had one excuse too many, and one time was a race. Both are mended.

| Part | What changed | Verdict |
| --- | --- | --- |
| Radio | Links between phones, and a limit on their airtime in skipped time | No cost, queue or fault on a link to a server changed. Bytes between phones share the same air, so a rebuild has less of it. |
| Gauge | It also waits for the writes that awake phones carry for absent authors. | Harder, but it took such a write as delivered once an index named it. It now needs the body too. `settled_s` does not wait for those to be safe, as its definition says. |
| Judge | It knows `copied`, counts `lost_for_good`, and holds `whole` to safe and carried writes. | Harder, but see below. |
| Scenarios | Eight new files | The older ones are unchanged. |
| Clock | Phones' timers are stepped through a skip, and stand still while a step's work is done. | It flatters copying in an outage, whose CPU time is not charged. No skip falls in a timed rebuild. |
| Drawn schedules | Half the fades are now freezes. | Fades are drawn half as often, so a soak needs twice the seeds to meet as many. |
| Report | New fields only | The old ones keep their meanings. `air_bytes` includes bytes between phones, and `fetched_bytes` carried writes. |

## The excuse

A living author must keep a write until it is safe. The judge excused a missing write if any absent phone had it, and that had come to include a holder's copy.
So an author could drop its write unnoticed while its holders were away. A carried copy now excuses only the promise about copied writes. The planted fault
"an author drops a write that only absent phones carry" passed the judge before, and is caught now.

## The race in `all_phones_s`

`TestASleeperIsWaitedForButDoesNotCountInTheRebuild` wanted 490 s, and once got 1.8. Sixteen runs at once on four cores gave 490 eight times, and under 2 eight times.

Other phones carried all the sleeper's writes, so the server had them within 2 s. By the field's definition 1.8 was right, and the usual 490 was wrong.
The gauge struck off an outbox's write only once its author had been told the position. If a reading fell between the sleeper's connecting and its receipt, those writes seemed to be owed again.
It now also strikes off an absent author's write when the server has it from a holder. An awake author's write still needs its receipt.

The test's premise, that the sleeper has the only copy, had stopped being true. It now runs with browsers, which restores that, and has the same limits. A second test has the old scenario, and wants the short time.
