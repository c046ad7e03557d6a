# Keeping the app, and knowing its site

## The problems

- After training, a phone went on writing into the practice site. The app had one store and no name for it.
- A browser updates a service worker only from the address that it came from. A phone whose server had moved synced for ever and was never updated, so the next protocol would have shut it out.
- The worker filled its cache once. If the browser cleared it, the app fell back to the network in silence, and did not open once the server was dead.
- First installs shared 1 MB/s evenly. For 140 phones and 2.5 MB that is 350 s each, and a browser gives a worker 300 s, so none finished.

## Updates from another address

| Option | Verdict |
| --- | --- |
| Install afresh at the new address, and carry the store over | Storage belongs to an origin. It would take a hand-over between two apps, on every phone, with the outbox at stake. |
| Send the app through the wire protocol | Fails just when it is needed: the protocol is what has changed. |
| Fetch the files from whatever address the engine is linked to | A browser cannot bind the handshake to TLS, and staff can scan any address. A relay with a public certificate could then supply the code. |
| **Fetch them by a list of hashes that a server of the site has signed** | Chosen. `/about.json` is outside the protocol, and carries the site's name too. |

The worker keeps a pointer to the newest whole release, and reads it only when a page opens, so a page is never half of each. Such a phone keeps its first
worker script for good. Hence the worker does little, and its one message is frozen.

The worker of 0.3.0 waits for someone to press a button, and its app, refused by a newer server, only says "No server. Keep working". So a worker that finds no
pointer takes over unasked, and that page reloads. The price is a half-typed form, once. The alternative was a tablet that stayed cut off until someone restarted it.
The same worker asks for its files as a first install does. As an update they would wait for the rebuild, which was waiting for that phone.

**A wrong guess:** that a typed address need not be kept, since a server that admits the phone gives it its addresses. Against a build with a higher protocol, the app
fetched its update from the typed address, restarted, and no longer knew where the server was. It now keeps the address that last gave it a signed statement.

Nothing can reach a 0.3.0 app whose address is gone: its page may not fetch from another origin.

## The queue

Four downloads run at once, and the rest wait up to 45 s and ask again. On a simulated clock, 160 phones get 2 MB each within 10 s of the 320 s that the pace allows,
and no request lasts a minute. One at a time was not chosen, since a phone at the edge of the Wi-Fi would hold up everyone. No crowd of real browsers was tried.

## Practice, and leaving

The mark is the start of the site's name. A field of its own would have changed the kit's format, which is on paper, and each place that prints a name would have had to remember it.

To leave a site, the phone could hand over its outbox and erase itself. But the old server is usually gone, and the phone may hold one of three copies of its history.
So each site has a store of its own, and leaving only stops opening it. Unsent writes are never offered to the new site, since nothing tells a real casualty from a dummy.
