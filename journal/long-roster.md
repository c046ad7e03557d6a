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

## A roster of a thousand retirements

The first drill of a grown mission had 168 terms and 1,000 retirements, and its roster was over 1 MiB. The blank server had fetched nothing after 100 s. Sending the first terms that fit had only
been tested on a wire. The server asks one more phone every 400 ms, so on the radio it soon had many phones each sending a megabyte, and we infer that none finished within the handshake's 8 s.

The server now asks for about 256 records at a time, in whole terms, and asks again on the same connection while the answers add something. `AskRoster` names the later terms as if it had them, so no message changed.
The wait before it asks another phone doubles, twice at most, with each phone that has yet to answer.

Our first version only restarted the 1.5 s for which a server listens, at each batch. In the next drill a batch took longer than that. The server opened its term on part of the roster, and for about a second
said `caught-up` with no events, since everyone whom it knew of had retired. The drill's judge did not notice; we saw it in the log. It had no rule for `caught-up`, and saw only the answers to its own questions. It now has a rule, and is told of every change (`TestAFalseCaughtUpIsCaughtHoweverBriefItIs`). The first term now waits up to 20 s for the rest, or until a phone is admitted.
`TestALongRosterComesInSmallBatchesAndTheFirstTermWaitsForThemAll` has both. If every phone goes away for longer than that in mid-roster, the server is like one that started on an old disk.

Each retirement listed every earlier term as trusted, so the roster grew as retirements times terms. It now lists only the terms since the phone's enrolment, as `TestARetirementListsOnlyTheTermsOfItsPhonesTime` shows.
We had first left that alone, because an enrolment that is recorded again after a server's revocation comes later than the phone's first stamps, and those would then go to review. So a retirement still lists them all once any server is revoked, or if the phone has an earlier stamp.
