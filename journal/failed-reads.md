# Failed reads

## The problem

0.3.0's store contract said that any error of a read is damage, and both engines deleted what was damaged. An outside
check lost 16 of 64 safe writes to one EIO on the last phone, and all 64 to three seconds of them. Our own tests then gave
the same on that build: 48 of 64 and 0 of 64 came back. A server with no phone awake and no shelf deleted its whole
history, and then said that nothing was missing.

We had met this once, when a server ran out of file descriptors, and had made that one error wait. That patched a route
and left the rule.

## Why the simulator had not found it

Its store "fails in every way that the contract allows", and the contract said that an error is damage. So every failed
read that it drew came with a destroyed record, and the checker excused the loss. It tested the code against our
assumption, and could not test the assumption. It now fails reads and leaves the record intact, which excuses nothing.
With the old rule put back, 6 of 500 schedules lose a write.

## The rule

Only a failed checksum or seal proves damage. `store.Read` turns every other error into `ErrUnreadable`, so a new store
or a new errno is safe without anyone listing it.

| Choice for an unreadable run | Verdict |
| --- | --- |
| Wait in `Get` until it works, as for descriptors | A dead sector would hang the engine, and care with it. |
| Return the error, and go on claiming the run | The server counts a copy that may never be read again. |
| Stop claiming it altogether | If it was the last witness of those positions, the site says that nothing is missing. |
| **Suspend it: name its positions, claim no bodies, try every second** | Chosen. The server makes another copy, or says `gaps`. |

The planner remembers that a holder failed to deliver, for the whole connection. So a phone says when runs have come back.

At boot the trade is different. An engine without part of its roster or its duty would act wrongly and then save that, so it
does not start, and its host tries again. The outbox is the exception: a browser can lose the file of one large value for
good, and that must not stop care. After five seconds the phone starts without the write, keeps its key reserved, and the
standing lists it under `except`.

## Other places that deleted

- A missing segment counted as damage. A folder that is unmounted for a moment gives the same error, and compaction could
  have written tombstones for every record of a file once it was back. It now reads each record again, and believes that a
  file is gone only while the folder's lock file is there.
- One unreadable sector made a read-only open fail, so nothing of a pulled stick was restored. A reader now goes round bad
  sectors. An owner still refuses: with records skipped it would uncover older values, and compact away the newer.
- The app deleted a filed chart that it could not read.

## Salvage

A record has one checksum, but a run's parts are sealed apart. The store now keeps a damaged value under another key, and
the engine keeps the parts that match the seal. With one bad bit in the last copy of a page of 256 entries, 0.3.0 gave back
none. Now the 52 allergies return, and the other 204 are named. The signature is checked again too, since the bad bit may
be in one of the seal's own hashes. Encrypted copies are all or nothing, by their cipher.

## What went wrong on the way

The new draws found busy loops in our first version, in 8 of 4,800 schedules. A server that could not read a
page made it again from memory, could not read that, and made it again. Filling a hole retried a failed read at once. Both now wait a second.

We also removed the browser's wait for a database that cannot be opened, as no longer needed. An existing test depends on it, and
rightly: nothing can be written then either.

## Duty and the budget

A phone dropped duty once that passed its *room*: 85% of the budget, less its roster, forms and charts. The promise said
*budget*. With a budget 1% above its duty, a phone of 0.3.0 dropped 3 of 20 copies and said nothing. The simulator's
excuse had been fitted to the code: it forgave any loss once runs and records passed three quarters of the budget. It now
forgives one only when runs alone pass all of it. With the old line put back, 17 of 500 schedules lose a write.
