# The roster apart from the ledger, and what an author had seen

Both were decided on paper, before there was anything to measure.

## The roster

The design makes the roster an entity in the ledger. But a blank server needs all of the roster before it can check one
seal or admit one phone, and every phone keeps it for ever. As ledger entries its records would be scattered through
pages that phones prune, and would need a proof of their own.

| Option | Drawback |
| --- | --- |
| Entries in the ledger | Each needs its page's index, or a signed head; exports and counts must skip them |
| A set of records, each signed | 180 phones check 180 signatures each; 2,000 check 4 million in all |
| **One hash-chained log a term, with one signature for whatever is sent** | Chosen |

The roster of Ridgeback is 10.6 KB on the air, and one phone sends it. The fence needs no record of its own: it is the
highest term in a phone's roster. The drawback is that a log's unseen part travels in one message, which bounds a term
at about 14,000 enrolments.

We got one thing wrong. A piece that overlapped records already held was stored whole, though only its new records had been
checked, so a peer could plant a record that appeared after a restart. A reading of the code for the simulator found it.

### When an enrolment is done

Waiting for other phones to hold every enrolment would stop a new site from enrolling its first phones one after another
with none running. So phones enrolled before the first write, and the first three, are exempt. After that a join waits for
two holders, or one after two seconds, and fails after fifteen with the reason. We rejected letting it succeed with a
warning: a replacement could then say `whole` without ever having heard of that phone.

## What an author had seen

The design asks for what the author held of the event's entities, not a high-water mark.

| Option | Cost |
| --- | --- |
| Ranges of each entity's counts | The phone must decode every index that it stores, and at each start; an estimated 0.3 to 1.2 bytes an entry |
| **Ranges of positions at which it held every entry of those entities** | Known from the store's keys alone; usually the same as the author's last event |

With positions a phone that keeps the whole site never decodes a page, which is also what makes a drill's history
affordable. It names one stretch in each of the last eight terms, so it can claim too little. That errs towards raising a
conflict that is not one, never towards hiding one.
