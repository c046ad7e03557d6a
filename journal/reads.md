# Reads in place of grants

## The problem

On the drill's Wi-Fi, 0.3.0's protocol settled Ridgeback in 34 s or more, where the pages alone need 15. It also had five
faults of one family. A page came from one phone or not at all, so six access points were five times slower than one, and a fading holder held
its page. Resuming needed a message of its own. Each chunk to a phone waited for a sync. Priorities were strict, with two
special cases against starvation, and one weak phone still stopped other phones' copies. And the speed estimate called up to 98 of 160 fast phones slow.

Unless a line says otherwise, the figures here are single runs on ten cores of a machine whose load was 12 to 80, so a second either way is noise.
The counts of turns and bytes are steadier than the times. `docs/performance.md` has the quiet figures.

## One mechanism: an answer named by its hash

A phone makes its answer, and the server reads byte ranges of it. The request is the credit, so there is no grant. The server files what comes under the answer's
hash, not under the connection. That gave resuming, taking over from a fading phone, and one page from several access points, with no message for any of them.

We first planned to put the expected hash in the request, so that a phone with other bytes could say so. Looking the hash up when the first chunk arrives needs no such
case. It reads the start twice, which mattered in one test, where each connection carried less than one request. So a subject that was left unfinished is opened with a read of no bytes.

The rewrite by itself gained nothing on one access point: 35.6 s. The air was as full of small turns as before, and slow phones had 7.1 s of it.
[Sparing turns](sparing-turns.md) has what did gain. It gave these, where the first column is from issue reports and `docs/performance.md` of 0.3.0:

| Case | 0.3.0 | Reads |
| --- | --- | --- |
| Six access points over one of the same total: history in | 5 × | 0.9 to 1.1 × |
| The same, settled | | 1.3 to 1.4 ×: each copy of the backlog's page crosses one 2 Mbit/s channel |
| `far-annex` | 10.6 s | 9.4 s with one pacer; 4.8 s with far phones paced apart |
| `mostly-slow` | 12.0 s | 15.1 s at first; 11.1 s once copies waited for a fast keeper |
| Fast phones called slow, of 160 | 30 to 98 | 0 to 3 |

## Finding the access points

No phone can say which one it is on. We tried these in a model of queues and turns (`internal/core/flow/model_test.go`), and then in the drill.

| Try | What happened |
| --- | --- |
| Size each request by its own phone's measured speed | On Wi-Fi another sender's turns lengthen the measure. Requests shrank, more fitted, and one channel had 7.3 senders. Now all but slow phones use the best phone's speed, and other senders excuse a long spread. |
| Grow the limit while one request in six meets no queue | Six or ten channels were 81 to 93% busy, and the limit swung widely, since shrinking took places from phones that were alone on their channel. |
| The same, with one request at a time for a phone whose own requests queue | 97 to 99% busy. But on one Wi-Fi channel the limit crept to 4 or 5, and once to 19: with a queue for each station, a short request is quick however many are sending. |
| **Also cap it at three, until more than a second of airtime arrives in a second** | Large uplink turns fell from 17.5 s of airtime to 16.5 s for the same bytes. Several channels were as busy as before. |
| Five requests for the one sender, on ns-3 | The air idled 7% in place of 11%, but collisions and slow phones took more: 28.0 s against 26.9. |

We thought of climbing on throughput alone, and did not build it. Handshakes die away over the first two seconds, so every step up would look like a gain.

## What went wrong on the way

- **An overtaken request is not a dozing phone.** The old rule took a request off the books once a later one was answered. With a queue for each station that is normal,
  so the limit fed on itself: 15 uploads at once. Now the phone must also have been silent since it was asked.
- **Opening is cheap, so we opened too many.** Some 70 answers were begun and left waiting. Their phones dozed, then dropped them, and the rebuild stood still for 3 s. No more are now open than there are requests in flight.
- **The tail shared its turns with other history,** and every outbox waits for the tail. With turns of its own, outboxes began 1.5 s sooner.
- **Six weeks was slower than 0.3.0 at first,** at 63% after 238 s, for two reasons that three days could not show. A share of essentials fits in one request, so its phone was never seen to be
  sending, and each share was asked of another phone that had to wake: 0.2 MB a second. With that mended it was 0.7, because a search for a free holder visited 2,000 wants and 180 phones at every request.
- **A helper's answer could finish before its first chunk came,** and the server divided by zero. The drill and the independent check found it in the same minute.
