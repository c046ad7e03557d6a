# A roster that outgrows a message

The link refuses any message over 1 MiB, and the roster crossed as one message. Nothing bounded the roster. We saw this by reading
the WebSocket library's limit against every message that is not cut into chunks. No test, drill or simulated schedule had reached it.

Two things make it grow:

- **Starts.** Each opens a term, of about 190 bytes. With 6,000 of them in a server's folder, its phones logged `read limit exceeded`
  for the whole minute that we waited, and no write became safe. The same limit stands between a phone and a replacement.
  The systemd unit restarts a server 2 s after a crash, so one bad night could do it.
- **Write-offs.** We expected these to be the danger, and they are the lesser one. The `thin` drill ends with 95,711 entries missing in
  28,743 stretches. At about 2 bytes a stretch, that is under a tenth of the limit.

| Option | Why, or why not |
| --- | --- |
| Raise the limit | It only moves the cliff, and the handshake's 8 s would end a long message on a shared channel first. |
| Cut the roster into chunks, as pages are | Chunks are granted only after the handshake, so it needs a new protocol version. |
| Record a write-off as a few wide ranges | An entry inside them that is lost later would count as written off, though nobody chose that. |
| **Send the first terms that fit** | Each term's log is signed by itself. Both sides already keep what they are sent, and hang up if it is not all, so the next connection brings the rest. |

We built only the last. It changes no message. The test with 6,000 terms, a restart and a replacement takes under 5 s.

One term's log must still fit. A write-off that would take it past half a message is refused, and an undoing records only the range
that was asked for, so it always fits. An enrolment that would do so opens a new term.

The same reading found the CBOR decoder's limit of 131,072 items applied to our own files, which the encoder writes with no limit.
A page of 8,192 writes that named 17 entities each had a shelf file that always read as damaged. The limit now holds only for peers.
