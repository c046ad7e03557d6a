# Spreading every write, so that a raid loses minutes

## The problem

With no server, a write went to five holders, and every author used the same five. Those were the hubs, which a raid takes first. In `raid-in-the-dark`, two thirds of 240 phones are lost three hours
into an outage, and 14,058 copied writes went with them, though 78 phones with room survived. Only authors made copies, so three phones that walked between hotspots carried 2 of 100 writes.

## What was chosen

A member tells its best hub what it has, by author and range. The hub takes what it lacks, and gives the member the authors that are placed on it. That one exchange spreads a write, gives a new shift its part,
fills a new hub, and empties a walker. The options below were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Turned down |
| --- | --- | --- |
| Who sends the further copies? | The hub | The author: it would upload each write again, must stay awake for phones in pockets, and may be the first to go. |
| Who is placed? | The phones that the hub has seen within 1.2 sync periods | The whole roster, which any phone can work out alone: at night most of the 24 are at home. The phones that are linked now: in pockets that is a new set every few seconds, so stretches never join. |
| How? | A quota for each ward, filled by the lowest hashes of author and phone | Counting the copies that exist, and topping up: each minute's writes would go to other phones, at 500 bytes each and not 30. |
| Who speaks? | The member's list stands until the hub has something to say | Polling: 6 messages a second at 180 phones with nothing written. Now there are none. |
| How often? | Five turns in a sync period | Each turn costs 128 bytes for each author and holder, whatever was written. At 2 writes a second that is already most of the bytes. |
| Where is a copy kept? | As a stretch, with one more letter in its key | A store of its own would need its own release, handover, rescue, review and retirement. With the letter, those needed one change between them. |
| Who carries everything? | The four newest phones whose last relay this hub could not reach | Every phone, for the last ten minutes: 180 copies and not 24. Any phone that has changed hubs: after a hub dies, that is all of them. |

**A locked copy is never passed on.** Nobody but a server could check it. A thief could then claim any range, and hubs would stop asking for the true writes.
So a copy must be readable for long enough to spread. A stretch is locked by its oldest write, and joining used to put a write of this minute in one of yesterday. Joins now stop at 12 hours.

**A copy is as old as its writes.** If its day began on arrival, passing it on every 22 hours would keep it readable for ever.

**A phone with a scope locks on arrival, and so cannot join.** A write that is locked alone takes about 600 bytes. So the phone asks again for each run of 16, 64 or 256, in one stretch, which replaces the pieces.
A month of one slow author's writes then takes under 100 bytes each, locked or not.

**A hub with a full disk passes writes on from 8 MiB of memory.** Otherwise spreading would end just when an outage had grown long.

## The server's side

Spread copies are listed apart, and asked for only if no first copy is in reach. Counting them with the rest would have broken the choice of a crew, by which three holders turn what they carry into runs.

The design releases them once their page is thick. That alone is too late: the last page of a dead term is not coded until every phone is heard or a day has passed, which after a raid is always the day, and a site of under five has no shares.
So a copy is also released once its own phone has the entry, as duty or in the tail. That never lowers the number of phones that have a write, which was the point of waiting.

## With a server

An earlier story with scoped phones lost nothing, and one real site's loss of day-old records was unexplained. Eleven stories varied the scope, the age, the page and who was present. Five lost writes, in two ways:

| Way | Cause | Now |
| --- | --- | --- |
| An age that is less than the tail's | The tail has no shares, and is up to a day old. Each phone aged it out, which left the three keepers. | The tail is kept until a server has it forgotten, or for two days. |
| Few phones at work | A phone cut or aged a page as soon as it had its share. A ward with under five shares could then return nothing. Other phones are covered by their readable day. | Such a phone keeps the last day's pages until its ward, and a third of the site, could decode them. About four phones in each ward do. |

Either fits the real loss, whose scenario was not kept. The design has such phones lock what they keep. Runs cannot be locked, so they keep it readable, within the day that promise 10 allows.

Some eighty stories use a scope or an age to leave few copies, and the fix would have quietly blunted them all. So `phone.Config.Strict` keeps the old way for tests, and half of the drawn schedules from seed 3,001 leave it off.

## Wrong guesses

- That a phone could tell from its free bytes whether it was full. One with 100 bytes free was placed, declined everything, and left 18 copies. It now says that it is full once it has had to decline.
- That the drill would show the product as it is. A hop of nine minutes ended a second after its first copies, and gave the hub two seconds. Hops now go on while a hub has members waiting, within the time and air that they skipped.
- That 60 phones would do for a raid in the drill. With native phones in every ward, some first holders are outside the raid, so the run showed nothing.

## Pictures in an outage

At first pictures did not spread. A drill of 96 phones, an hour into an outage, lost its hubs and four wards of six, and with them 4 pictures that were up to 2,737 s old.
Each also left a write of no known kind missing from its author's sequence. With spreading, the same drill lost none. Both lost the same 34 records, of up to 29 s old. That is one run each, on a very busy machine.

| Option | Why not, or why |
| --- | --- |
| More first copies | The author would upload each again, and first copies may not be shed for records. |
| In the bundles | A message has 1 MiB and a picture up to 16, and a dose would wait behind it. |
| Only the bare record | A holder could then list a picture that it cannot give, and every way back would need that case. The body would still be lost. |
| **Pieces in the hub's turns** | Chosen. One stretch crosses at a time, from the half of the hub's burst that records leave. So the hub's bound on the air is what it was. |

The roofline is 24 copies at that bound: 75 s for a photo of 400 kB, which is 6% of a hub's time at 66 photos a day. Each picture is placed by its own hash, since pictures never join, and one camera would otherwise fill the same 24 phones.

Turned down: a member that forgoes a picture on its first piece. Nothing is signed until the last, so a thief could have had it forgo any range. It tells its hub its room instead.

That drill's rebuild took 55 s with the pictures and 46 s without, but it had four more to fetch. The cost of spreading to a rebuild has not been measured on a quiet machine.

## A first trip from a hotspot

With 144 real phones on three hotspots, three walkers brought the server 84 of one hotspot's 90 writes in one run, and none in another. A phone had only its own part, and nothing until its hub's first minute was over.

Nothing shows who will walk first. But a hub that reaches a third of the site has about a third of its writes, so it can give them to all for the same air. That is the option that was turned down above, bounded by the hub's reach.
The first visit then carried 102 of 102, in one run.

Still open: walkers that arrive together can become each other's hubs, and in one run did not meet the hotspot's own within 40 s. And one app of eight never showed a dose from another hotspot, which the server had.

## A scope is no secret

The design has a phone with a scope lock other wards' records on arrival. With a server it keeps them readable for a day, as any phone does, so promise 10 holds and no more than that.
No command or screen sets a scope or an age, so locking runs would have served only the drill. `TestAPhoneWithAScopeAndAnAgeRevealsNoMoreThanADay` shows both the day and its end.

## Not measured

No full-size raid has run to its end with this design: on a shared machine, each was stopped after twelve minutes. Nor have `tent-is-hit`, `two-days-dark` or a month with no server been played, or the cost in battery.
