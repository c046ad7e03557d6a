# One relay, with or without a server

## The problem

Hubs stopped passing on care within 3 s of a server's start, and the server passed on none until its first list and sync, a minute or more later. On an ordinary day an app saw a colleague's dose only at its next sync, up to 4 s later.
With real apps, an outage of 180 phones also filled the channel, and nobody knew with what.

## The design

A server runs the hubs' code for subscriptions and batches, with the same three messages. An author signs a post for whichever relay it has. [The protocol](../docs/internals/protocol.md#the-relay) has the rules.

The choice that kept it small: **a server's posts give speed, and never completeness.** It keeps 10 s of them, and says of no topic that it is whole. Doubt still ends with its list.

| Option | Why it lost |
| --- | --- |
| The server takes over the hubs' whole view, with digests and reports of who was heard | A blank server would have to be sent the outage's posts, beside the same writes as a backlog. Digests alone are 2 to 3 MB from 180 phones, by arithmetic. It would end doubt about 7 s before the first list does. Not built. |
| The server relays what it stamps, so that nothing is uploaded twice | A write behind a backlog is stamped late, a backlog would be relayed again to those who have it, and a hub cannot pass on what no author signed. The second upload was measured at 13 kB a second, in turns that were taken anyway. |
| Each phone moves to the server as soon as it has one | Until the hub has the server too, those who have moved and those who have not miss each other. So members wait for the hub to bridge, for up to 5 s. |
| Members keep a server's posts, so that a hub need not send the last 12 s again | Those reach the hub after its members have subscribed, and are then sent as news whatever a digest said. Not built. It costs about 0.4 MB at 60 phones, in an outage's first seconds. |

## What filled the air

Messages were counted by kind in a drill of 180 phones at 60 writes a second, with the hub on the Wi-Fi. The machine's load was about 100, so the times mean nothing, and both builds had copying that had collapsed.

| Suspect | Found | Change | What that alone gains |
| --- | --- | --- | --- |
| The tables | The largest: 105 to 184 kB a second in most spells of 5 s. Each change of hub sent 30 signed rows. | A row that says only "in use" is sent as its number. It can only add doubt, so it needs no signature. | A table goes from about 3 kB to 0.6 kB. |
| The roll call for each dose | About 340 answers a second, each with a call, and each in a turn of its own | A phone is called at most once in a period, with its posts. | In the test's crowd, 51 calls and their posts take at most 12 turns. A form waits up to 1.5 s at that load, and not at all on a quiet ward. |
| The same, in bytes | 64 of an answer's 110 bytes were its signature, which crosses the air four times. | An HMAC of 12 bytes, for the asker alone | About 95 kB a second on the air, by arithmetic. A browser checks no signature for a dose. |
| The wider subscription | Notes and vital signs are a third of posts delivered, since each chart that is opened brings its last 32. | None. A nurse reads those. | |
| Blood | About 5% of posts delivered at 60 phones, which by arithmetic makes 14% at 180, and 30% at 500. | A server sends it only to a phone with a unit open. Hubs still send it to all. | Not timed apart |

**Blood stays site-wide at hubs.** A transfusion's check matches a label against the whole stock, and a ward's alerts need other wards' transfusions. A phone that fetched those only as the form opened would wait or warn in an emergency, and have nothing if its hub had gone. That would buy about 3 points of the air at 180 phones, and 10 at 500.

What is left is mostly posts, at about 125 bytes each. Half of that is the author's signature, which is what keeps a hub from forging one.

## The window

The view had a fixed rate, a trickle for congested hubs, a rest from the trickle, and a time for draining. One window replaces them.

Acknowledging every batch would take about 140 turns a second. All batches cross one channel, so one in each 6 kB is acknowledged, and stands for the rest.

| Draft | What failed |
| --- | --- |
| The window alone | Two stories with slow links. A burst waited for round trips of 2.6 s, on an empty channel. A relay that sends under 16 kB a second now needs no window, and may save up 192 kB. |
| An acknowledgement counts until it comes, or for 2 s | With a third of 180 members gone, the rest were over 3 s behind 12 s later. One that a later batch has overtaken by 200 ms no longer counts. |

In the tests' crowd on a simulated channel, with the senders' changes too, the view is back within 3 s about 4 s after a jam of 10 s.

## What relaying on an ordinary day brought

- **A write could claim to have seen a record that staff had not been shown.** News that came as a post was remembered by its id, and its stamped copy was then not news. An existing test caught it. It could already happen as an outage ended.
- **Every app asked every 10 s which posts had stamps,** since there are always some. That took 12 to 19 kB a second. It now asks only of those that it saw the time before.
- **Compressing a batch took 208 µs,** which at 2,000 phones is a third of the server's loop. The quickest level takes 71, for the same size.
- A story's dice moved, and showed that an outbox could be asked for before a term's end had been surveyed: 2 seeds of 16 before, and none of 60 now.

## Wrong guesses

- That the roll call was the largest load in an outage. It is with a server. In a jam, forms call nobody, and the tables were larger.
- That blood was 40% of deliveries, as it was before apps opened charts in the drill.
- That the first tests of promise 13 showed anything. With the relay turned off, one passed because three phones are all keepers, and two because members stay with their hub for 15 s. All now fail without it.

## A slow leader

A leader whose syncs took 0.7 s never fell silent, so its spare never took over. A leader now says so if six small syncs in a row took over 0.4 s, and a spare that is four times quicker takes over.
The spare decides, since a leader that simply stepped down would race it for the next term. It tries once an hour, because phones may be unable to reach it.

With 24 real phones, the first write was safe again after 5.6 s, and writes were copied or safe in 1.1 s at p99. That is one run, with waiting writes copied too.

## Left

- A write from the API has no author to sign it, and comes with the next sync.
- A server behind a satellite sends each app its own batches. A hub could take them once for all.
- On a channel that is too narrow for the view, late posts wait behind news for as long as that lasts.
