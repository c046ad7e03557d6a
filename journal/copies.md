# Copies with no server: what is signed, who counts, and who lets go

## The problem

While the server was dead, each write had one copy. The drill's judge excused the loss of a write whose phone was destroyed, so it said that every promise held
while `tent-is-hit` lost 6,465 writes and `two-days-dark` 75,051. The judge was changed first, to count every write that is lost for good.

This entry has the choices that safety rests on. Figures marked *worked out* come from the drill's costs for the air (70 µs a turn and 20 Mbit/s; 700 µs and 2 Mbit/s on
every ninth phone; 90 bytes of headers), at 60 writes a second. Those designs were not built.

## Who sends to whom

| Option | Share of the air, worked out | Why not |
| --- | --- | --- |
| Each author dials five holders of its own | 49% | A browser cannot be dialled, so a site with one native phone could never make three copies. The start of an outage is 900 TLS handshakes. |
| Through a hub, each author with holders of its own | 46% | Every copy still costs the holder a turn each way. |
| Through a hub, all authors with one crew, in batches | 21 to 30% | Chosen |
| The hub stores writes and replicates them itself | the same | The hub must then know who has what, and loses that when it dies. The author still has to check it. |

So the hub is only a switch. The author alone knows who holds its writes, sends again from its own outbox, and needs nothing from an old hub to use a new one.
The cost: once an author is destroyed, nobody makes its lost copies again. It leaves five. A shared crew also makes a loss all or nothing, with the same expected size, and puts
more of the outage on each of a few phones, which is why those encrypt it after a day.

## The chain is not stored

The plan was one hash chain for each boot, kept with each write in the outbox. That changes the outbox's records, needs a migration, and costs a hash on every write of an ordinary day.
But nothing needs a chain to start at the boot's first write. A stretch carries the head before it, and is checked alone. The chain only lets a holder join two stretches and drop a signature.
So the author makes it in memory, from wherever it starts to copy. A restart breaks it, which costs one more record on each holder. Outboxes of every earlier release are copied as they are.

For the same reason a photo needs no hash that stands in for its body. It is a stretch of its own, in a lane of its own, and the hole that it leaves blocks nothing.

What that gives up: two different chains prove nothing, so a fork is found only by comparing the writes themselves. A holder does that wherever two stretches share an id.
A server does not fetch what it believes it has, so rivals that no single holder was given go unseen. To find those, the server would have to hash every carried write again for each holder's list.
It takes a device that is copied with its memory, since each start draws a new boot.

## A holder's word is an HMAC

The plan had holders sign their acknowledgements. Only the author reads one, so a key that the two share is enough to keep the hub from forging it. That is 16 bytes in place of 64, five times
for each write and over four turns: about three points of the air, worked out. It also spares each holder 60 signatures a second.

## The server asks holders last

Nearly every author comes back with its own outbox, and has to send it anyway to get its receipts. So a holder is asked only for authors whose outboxes the site is not waiting for, after one second's grace.
What a holder owes is worked out from the ledger's ids, and is kept apart from "heard", so a write that reaches a holder an hour later takes back `whole` with no new state to reset.

Carried bytes are not set against the room for duty. If they were, a full holder could keep no copy, nothing would become safe, and nobody would be released. A phone can therefore pass its budget
for the seconds between a rebuild's copies and its releases.

The plan released a holder once a doubtful write was stored for review. Only the server has the review's bodies, so the next server's death would then lose a write that had been called copied.
Holders keep those until they are accepted. Only a retiring holder is let off.

## Wrong guesses

- **Hanging up to pass on the roster.** A phone that learnt of an enrolment from a peer hung up on its server, so that the handshake would carry the record. The simulator allows no hang-up without a fault, and
  failed 1 of the first 2,000 schedules (seed 1002600). The phone now sends the records on the open link.
- **That a carried write could be stamped in any term.** An author is fenced, so its own write never gets a lower term than a record that it had read. Its holder need not be, and with two servers 6 of 6,000
  schedules put a write before what its author had seen (seed 1012449). Two fixes were tried, and each passed those seeds: sending the author's roster with every offer, and having the server open a higher term when a carried write's
  `Seen` names one. The second was kept, since it also holds if a holder's roster is damaged.
- **That somebody is always waiting for a write to be safe.** It is the author, who here is gone. A page that was sound and not thick pinned its holder for ever (seed 1013340). The server now awaits it for the holder.
- **Three mutants that their stories missed.** With proofs unchecked, a lying hub's false claim was true anyway, since each hub is a holder too and the story had two. A holder that was released too early
  kept the write as a keeper. And the checker took a phone that erased itself for one that a fault had destroyed, and excused what it carried. The last was a hole in the checker.
- **Sizes in stories.** `bytes=` is an upper limit on a drawn size, so the first story of a photo had none. `write_long` is exact.
- **One room for everything.** An independent tester filled four phones with 68 photos, and no later dose was copied. Photos now stop at three quarters of the room, and a full holder ranks last instead of leaving.
- **That a server is the only way back.** The same tester found that a rescue with no kit left carried writes out, in silence. It now reads them. It cannot read the locked ones, and lists those: locking has a price.
- **That copying would stop by itself when a server came.** It went on until each phone had its term, and so competed with 180 handshakes. `ridgeback-wifi` settled in 27.5 s against 0.6.0's 24.8, and its term opened
  after 2.5 s instead of 1.4. Stopping as soon as the server has proved itself gave 25.8 s and 1.9 s. Three smaller changes to the mesh came between those two timings. With no native phones it is 24.8 s, so the last second is copying's too.
