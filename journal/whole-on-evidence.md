# `whole` on evidence, and acts that survive

## The problem

Two outside checks found ten ways to a bare `whole` with records absent. In 0.3.0 the state meant that nothing had been seen
against it: every line of *whatever roster the server had* was heard. An early roster, a damaged one and an empty one all pass that.
Revoked and written-off lines simply dropped out of the sum. [The manual](../docs/internals/design.md#why-whole-can-be-believed) has the rule that replaced it.

## Options for proving a roster

| Option | Why not |
| --- | --- |
| Witnesses for every enrolment, from the second phone on | A new site could not enrol one phone after another with none running, as the README does. |
| Take a stamped entry as the sign that the site had begun | A replacement that has met only the first phone stamps that phone's next write, and so proves its own short roster. Kept only for stores of 0.3.0, which have nothing else. |
| Let any server with the first server's key close the list | A backup from before the first write has that key. |
| One witness, or two | The model finds a false `whole` after 16,051 states with one witness, and 67,705 with two. A restored witness looks exactly as if nothing had happened, so no cleverness at the server replaces the third. |
| **A founding record that only the original disk may write; then three witnesses** | Chosen. The original is told from a copy by the change time of an empty file, which no copying program can keep. |

The cost falls on a site whose server dies before any record exists. Nothing can tell it from the site whose first phones were
put in a drawer, so it stays `caught-up` until the operator confirms the roster. Three of our own tests were such sites. That led
to a second trigger for the founding: every phone connected for 10 s. We considered calling such a site `whole` with an exception once
it had records, and refused: it would be the reported fault with a footnote. Only a site that is known to have worked with one or
two phones gets that, since it would otherwise be nagged for ever.

A phone's connection gains no message. The links and the founding are roster records, and boots were already in its proof.

## What the model found

The first model logged write-offs as records, and had not finished four phones after 40 s. Letting the server treat any faulty
phone as written off at any moment covers more behaviours in 120,187 states and 0.6 s. Five phones take 2,010,339 states and 22 s.

Writing it showed that our first rule was wrong. "Three witnesses, or all that are left" let a replacement that knew of one phone
enrol another on that one's word. The simulator found the same hole independently, in 1 of 8,000 schedules, on a roster emptied by damage.
A short roster now lowers the number only if it is proven. The model checks witnesses and the founding; it has no clones, and
no roster with a hole in the middle, which unit tests and the simulator cover.

Two more mistakes of ours. The site's state obeyed the new rule while each *chart* still said `whole` whenever no phone was listed as
unheard, which is the reason for having one place. And a small site was first recognised by the first server's key, so a restored backup
passed for one; it is now a record that only the founder writes.

## Clones

0.3.0 spotted a clone only when an old boot was heard *again*, and a device that restarts for each turn never repeats one. The lists of
boots fork, though. But a phone that is restored from a backup forks in the same way, and a line that is waited for after every restore
would keep sites out of `whole`. So the abandoned branch gets a line that starts as an exception, and is waited for once it is heard.

## A claim must age

Dropping to `caught-up` whenever a phone is silent would make `whole` unreachable at a site with shifts. A safe write elsewhere needs three
phones, so the claim is marked stale when three are silent, and only the sentences that carry no time are withdrawn. At a site whose phones
live in pockets that is most of the day: charts there say that some phones may hold more. That is true, and we found no evidence that would
let a server say better.

## Acts

Revocations and write-offs were roster records already; what was missing was counting their copies. Tokens and cancelled slips joined them.
The review queue's bodies did not, since a stolen phone could then fill every other, so only ids travel. A revoked phone's write that a blank server has
stamped cannot be taken back out, as phones may have acted on it and the history depends only on the set of entries. It is flagged instead.

## Why the simulator had found none of this

It drew most of these faults, and its judge excused them. It had been written from the limits in the manual: any unlisted phone was let off once
*any* phone had been harmed, and so were all early, revoked, written-off and copied phones, and every phone that joined in the server's own term.
It never read `except`. Its stories also rarely left a server with only some phones for long enough to say `whole`, and a clone always
overwrote another phone, whose silence held `as_of` back and hid the fault: with that draw the clone rule's mutant was caught in 0 of 600 schedules.

Now a bare `whole` owes everything on every phone, with only the manual's limits excused.

| Rule turned off | Caught, in 600 schedules |
| --- | --- |
| The founding | 7 |
| Three witnesses | 15 |
| A revoked phone is an exception | 21 |
| A written-off phone is an exception | 7 |
| A clone that is used by turns gets a line | 24 |
| An act waits to be called done | 2 |

It also found an eleventh route, in 1 of 6,000 schedules: a phone says nothing of a new write during an upload, or while 64 receipts are due,
and any message from it then moved `as_of` past that write.
And it caught our clone rule taking two lists of boots with nothing in common for one device, once damage had erased their shared past.
