# Sharing turns on the air, with a server

## The problem

Writes and forms took about 38 points of Ridgeback's air, and a rebuild gets only what they leave. A point is a hundredth of the air.
In a rebuild of 140 s the server sent 21,644 batches of posts, 14,087 calls and 4,023 echoes, nearly all in turns apart from its receipts, lists and charts. Each call had an answer, and each write went up twice.
Over all phones a turn costs 0.35 ms, which is as much as 440 bytes. So turns were over half of that air.

## How it was measured

On six shared cores the drill's apps were starved, and their traffic was not a site's. So `busySite`, in the server's tests, plays 180 real phone engines and a server in simulated time: 60 writes and 12 doses a second, each dose asking its ward.
It prices each turn and byte as the drill's radio does, without collisions. It has no lists or charts, whose turns would be shared too, and its authors acknowledge receipts at once. So it understates the gains.

## What each change gains

Each row has those above it.

| Change | Points | Calls a second |
| --- | --- | --- |
| Before | 30.5 | 139 |
| A post's signature rides on its `Submit` | 29.8 | 139 |
| Posts, calls and echoes join any turn that a phone gets. A phone's own echo answers the forms that asked before it. | 27.1 | 106 |
| A phone is called at once only while it is asked less than once in 3 s, beyond three times in a row | 26.0 | 87 |
| A call that has waited asks only for an echo | 25.1 | 87 |
| Short messages share a TLS record | 24.6 | 87 |

The second and last rows are counted from the messages' sizes, and the rest are runs. The longest waits did not change: 1.3 s for a record to be seen, 1.27 s for a form, and 0.2 s for a write to be safe.

At full size, after 240 s of outage, one run of each build on eight cores:

| Until settled | Before | After |
| --- | --- | --- |
| Calls a second; bytes in each | 109; 54 | 73; 4 |
| Batches of posts that go up, a second | 57 | 6 |
| Points for writes, posts, calls, echoes and receipts | 39 | 36 |
| Settled, s | 90.6 | 94.6 |

**By itself it did not make the rebuild quicker.** The drill shares a turn's airtime among its messages, so posts now pay for part of the turns of lists and charts, and 36 overstates them.

**An echo is as good as an answer.** An answer lists the phone's writes on the chart that have no stamp. An echo says that the phone has sent every write, and dates that by the server's clock, never too late.
Once those are stamped the list would be empty. So a form is still answered only by what a phone said after the form asked. A phone with a backlog cannot echo, and gets the calls in full.

**What joins a receipt must not wait for a slow disk.** A receipt waits for a sync, and posts must arrive in order. So posts stay urgent, and the link's queue holds them for 50 ms at most, until the receipt comes.

## The costs

- On a busy ward a call waits up to 1.3 s from the form's question, and no longer from the phone's last call. The slowest of thirty answers took that long before too. A quiet site's second and third forms in a row no longer wait.
- Batches of posts are a sixth more, and smaller.
- The server unpacks a batch that has posts twice, so that a post does not depend on an open term.

## Wrong guesses, and what was not built

- **We expected to halve this traffic, and took off a fifth.** A phone must still hear of its ward's care, and speak for its forms, about once in 1.3 s. Those two turns alone are 7 points. Only a longer wait would cut them.
- **The first rule called a phone at once if it had not been asked for 1.3 s.** At two doses a second that is one form in twelve, and it made a fifth of all calls.
- **The server answering from what it heard in the last 2 or 3 s.** That would end the calls, and miss a dose that was given in those seconds by a phone that has just left reach.
- **A wait of 1.8 s for calls.** A model gave one point more. A form waits 3 s, and a rebuild's queues need the rest.
- **A longer period for slow phones' posts.** Under one point, and they are the last to see a record already.
- **A receipt with no index, once its write is safe.** It would save about 1.7 points in a rebuild. But the author's index is what names the hole if the server and all three keepers are lost.
- **Receipts that wait for `Safe` on an ordinary day.** It would save 2 points. A writer would miss a dead server later, and [it was taken out once before](sparing-turns.md).
- **Fewer rounds of keepers' copies.** Keepers are fast phones, and a rebuild has five rounds a second. All their turns are 0.6 points.
