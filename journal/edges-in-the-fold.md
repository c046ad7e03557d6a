# Folding records that no server has stamped

## The problem

With hubs, a phone shows its colleagues' records before any has a position. A server later stamps them phone by phone, so history lists a dose before the one that its author had seen.
The fold read history's order in about 25 places, and the time of a stamp in ten. In 1,000 drawn outages, about 570 charts read differently once stamped: another ward, another surviving wristband, other alerts.

## Order

| Option | Result |
| --- | --- |
| Teach each rule about edges | Built first. The 570 were measured after it: most differences were ties between concurrent records, which have no edge. |
| Reorder every record that was slow to be stamped | Needs no flag. But a stored record from a slow clock looks the same, and an abridged chart then disagreed with the whole one. |
| **A phone flags what it writes in an outage. The fold sorts those once, by edges and then by clocks.** | None of the 1,000 differs. Records of earlier releases keep history's order. |

The API's timeline stays in history's order. The app's is in the order of writing.

**Lone phones.** Up to 0.8.0, a phone that was alone did not flag its writes, so ties between two such phones went by their stamps ([R38](bugs/R38-small-things.md)).
Flagging them made `TestAnInterruptedRebuildFetchesLittleTwice` fetch 5.7% twice, against 4.2% before and a limit of 5%. The flags are 96 bytes of its 1.6 MB, and the cause was not found.

## Which records a write names

| Option | Why not |
| --- | --- |
| Everything that the write is weighed against | A drug's every dose. It passes the cap of 16 within hours. |
| Only the newest records, and infer the rest from their edges | A hub can hold a record without those that it names. The author would then be taken to have seen a dose that it had not. A phone that has dropped old doses would also infer less than the server. |
| **Direct edges only, chosen for each kind** | A missing edge can cost a needless alert, and can hide none. |

A dose names the allergies, its drug's unreplaced doses, the given ones on either side of its time, and any in its slot. A discharge names the stay's triages, orders, moves and operations.
Every write names the merges, the splits and the last discharge. The first version took a withheld dose for a neighbour, and 11 needless `dose` alerts on 110 patients showed that.

## Late alerts

A dose that reached the server 10 minutes late always raised `late`. Excusing those that a later record names would not do: nothing names each drug's last dose.
So a write says whether its phone was in touch with a hub. Such a dose is late only if the next order or dose of its drug was written without it. A phone that was alone raises `late` as before.

## Measured

`go test ./internal/harness/truth -run - -bench LongOutage`: the drill's workload for 180 phones, whose last four hours have no server and everyone in reach.
It runs the fold and the codec, and no network, so every record is seen at once. An alert is needless if the same writes raise none with a server.

| Phones' clocks | Patients with a needless alert, of 729 | Edges and flags, on the outage's own pages |
| --- | --- | --- |
| All checked | 1 | 7.1% |
| All unchecked, as after sleep | 7 | 7.1% |

The aims were under 1 in 50, and a tenth. A longer outage has more unstamped records to name, and was not measured: a run of 24 hours was too slow to wait for.
