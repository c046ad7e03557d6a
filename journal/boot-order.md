# Ordering boots whose link is missing

## The problem

A boot's number is random, and only its first event said which write it followed. Seed 71189 showed a chart that listed a
phone's write after some 90 of its later ones, while that event had not arrived. The limit was then widened and the checker
excused it, so nobody knew how common it was. With the excuse removed, and a drawn fault that restarts and restores a phone
around an outage dealt as half of all faults, **456 of 4,000** schedules listed an author's events out of order.

It takes a write that is stamped again after a later one of its phone, with its first stamp unknown, and no link between the two boots.

## No rule can order them

Take two entries: one of boot P at 2:45, one of boot Q at 3:5, and neither boot's first event. Usually Q is the later boot. But Q
may be the earlier, and 3:5 a second stamp. The entries are the same in both cases, so any rule that sees only entries is wrong in one.

| Considered | Why not |
| --- | --- |
| The authors' times | A restart is just when a phone's clock jumps, and history must not depend on a clock. |
| The list of boots in a phone's handshake | It is not among the entries, so two servers could disagree. It does not say where a clone forked. |
| Boot numbers that rise | Free on the air, but a restored or cloned phone's boots are a tree. Comparing two branches would move a new write back before what its author had seen. Released phones' numbers are random, and cannot be told apart. |
| Sending no write until the last boot's are safe | With two phones in reach, a restarted phone would never have anything stamped. |
| Holding entries back until the link comes | It may never come, and a hidden allergy is worse than a misplaced one. |

None of those was built.

## What was built

**Say which entries are in doubt.** `order` already walked each phone's boots as trees. A tree whose root is not known to begin the
disk may follow any event of another tree, so its events are in doubt up to the other trees' last position. That needs no
clock and no guess, and holds for clones and for released data. In a chart, an entry is in doubt only if the same phone has a later
entry there from another boot.

**Hold them back during a rebuild**, when that is no different from their arriving a little later. Afterwards show them by position,
and name the phone under `except`.

**Repeat the link** on every event that is written while an earlier boot's writes are not safe, since those are the ones
that can be stamped again. The format always allowed it.

| The same 4,000 schedules | Out of order, unsaid | Out of order after a rebuild, and said |
| --- | --- | --- |
| As released | 456 | |
| Holding back | 0 | 32 |
| And repeating the link | | 9, of both kinds together |

Repeating cannot help where the old write comes back from a backup, or where a whole boot in between is missing.

## Whether more links would make it exact

They would not. A story was drawn for this case alone: one phone restarts two to four times, with backups and dropped replies, while others
go offline; then the server dies, half the time the phone is restored, and a quarter of the others are lost and a quarter stay away for 100 s. Three builds played the same 15,000 seeds.

| The link is on | Out of order for good | Until a late phone came | In doubt for good, and in order |
| --- | --- | --- | --- |
| The first event, and while an earlier boot's are not safe (as built) | 2 | 21 | 13 |
| And until the first event is safe | 2 | 16 | 7 |
| Every event | 1 | 12 | 4 |

`except` named the phone in every one. A link on every event would cost 6 bytes on an index entry of about 4, and it only halves the count, because what is
left is a whole boot with no event recovered. An event has room for one link, and released servers take any second one as replacing the first. The middle
row is within chance of the first for wrong orders. Neither was kept.

What an author had seen does not decide it either. It shows that a write was made after some position, but the wrong order needs a proof that one was made *before*
some position, and the only such proof was the first stamp, which is the thing that is missing.

## What it costs

- A repeated link is 6 bytes: the index of a batch of 400 bare events went from 41 to 2,465 bytes. A phone that restarts during an outage pays that on the rest of its backlog.
- In 3,000 ordinary schedules, 761 of 88,656 charts read in a rebuild had something held back. Four sites ended with a phone's order in doubt.
- The standing now needs the order, and working that out took 40 ms at ten times the size. An event at the end of a phone's newest line no longer makes it be worked out again.

## Found on the way

- A chart's version did not change with its order. When the link came in another patient's entry, the API kept the state that it had folded from the wrong order.
- The app sorted a server's chart again, by the links in that chart alone, which undid what the server knew. It now remembers the served order.
- The checker now knows which unconfirmed writes outlived a power cut, from the outbox at the next boot, and compares each link with its own. In one schedule of
  12,000 they differed, and the product was wrong: releasing a safe write had recorded a newer one as the disk's last, and the power cut then took that.
