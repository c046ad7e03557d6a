# A link is as fast as it measures

## The problem

Spares and mirrors were taken to be on a cable. At a round trip of 1.1 s they [never heard each other](bugs/S34-far-server-is-never-heard.md), and at 128 kbit/s a mirror [held up a rebuild](bugs/S33-slow-mirror-holds-up-a-rebuild.md).

## How long a question may take

| Option | Why, or why not |
| --- | --- |
| One longer limit, such as 30 s | A connection to a server that has lost its power would then hide its replacement for 30 s. |
| Go by the time that TCP took to connect | Satellite terminals often answer TCP themselves, so that time is a cable's. |
| Double the limit after each failure | A server that is simply off would earn the longest limit. |
| **A limit for each step** | Chosen. Connecting, the handshake and a first answer have 10 s each, as on the link that copies. A later answer has 3 s and four round trips. |

The round trip is the lesser of the last two answers' times. The last alone would let one stall of the server keep it "seen" for as long again. The least of all would miss a queue that lasts, as when the mirror's own copy fills its link.
A path that grows from nothing to 4 s fails one question, and is then measured on the new connection.

The same round trip lengthens the time for which an answer counts, and a spare's wait before it takes over. On a cable it is a millisecond, so nothing changes there.

## Whom a rebuild asks

The mirror's speed was already measured, but on a network of mirrors, where it was the best. Holding it against the phones' was not enough, for two reasons.

- A fast link with a long round trip is never slow by the byte, but waiting for it idles the air. So only a near mirror is waited for, and a far one ranks with the phones.
- The mirror is often there before any phone, and has begun a page by then. One of 600 kB takes it 40 s. So each survey gives up a slow holder's piece if quicker ones have it, whole or in symbols.

## Figures

Each is one run of the tester's script, on a busy machine.

| Case | Before | After |
| --- | --- | --- |
| A rebuild of 36,020 records, with a mirror at 128 kbit/s | 9% after 90 s | Whole within a second of the phones' being heard |
| A rehearsal while that mirror makes its first copy | Not done after 120 s | 1 s |
| A mirror at 1.1 s | Keeps its key, or stays locked | Locks its disk, and is unlocked |
| A spare at 1.2 s whose link drops once | Leads beside its leader | One leads, and the other copies |
