# A phone that holds records and cannot read them

**The problem.** In a trial of 0.6.0, a driver's phone read a note about an assault, typed a doctor's name and ordered ketamine. Every phone is wanted as a copy of the history,
and every copy was readable, so hiding screens would have changed nothing.

## What a holder keeps

| Option | Why it was or was not chosen |
| --- | --- |
| Only shares, which one phone cannot read | It could not make a write safe. One nurse and two drivers would never see "Saved", and sites of under five phones have no shares. |
| The holder encrypts what it is sent | A changed program need not. The server would enforce nothing. |
| A new kind of opaque copy | Duty, reports, pruning, releases and the planner would each need a second path. |
| **The server encrypts each part of a run, and leaves its seal** | Chosen. The run keeps its shape, so none of that code knows. It costs 56 bytes a part. An encrypted part fails its seal, so forgetting to decrypt is refused as damage. |

A holder cannot check such a part against its seal. At first it relied on TLS and its store. The simulator (seed 7218, with holders forced) flipped a bit on the way, and the holder
acknowledged a copy that no server could read. So each part has a checksum. That catches damage, but not somebody inside the connection who works it out again. The key comes from the rescue key for three phones, and not straight from the kit.
Otherwise losing the kit would destroy any write whose three copies were all on holders.

The lanes send a holder only the kinds of message on a list. That failed closed within minutes: a new message about anchors was not listed, and the story `holders-alone-rebuild`
showed holders being hung up on. A list of forbidden kinds would have failed by leaking, and no test would have shown it.

With no server, a holder still carries writes, and so sees them for a moment. Leaving holders out would have been tighter, but a nurse among drivers would then have had one copy.
Encrypting for each holder needs a signature that can be checked without the plaintext, which stretches do not have.

With holders in every story, 1,000 fresh schedules of the simulator found only that fault in the product, and 300 more after the fix found none. Three checks had to learn that a holder is no hub, and gets no list and no posts.

## Writes from a phone that may not write

No server can tell a dose recorded before the phone heard of its new role from one made up afterwards. Refusing both would hide real care, so both go to review, as a revoked phone's do.
A plain refusal is final on the phone, and review is only on the server, so the next server would have had neither. The phone therefore offers those writes again at each welcome.

## Signing in

A PIN that must be checked with no server has its hash on every phone, and six digits do not survive that. Signing each record with a key derived from the PIN would add
64 bytes to a 21-byte event, and the key could be guessed just as quickly. So the PIN stops somebody at the screen, and the manual says that it stops nobody else.

Requiring it would make care wait for a forgotten PIN. Anyone may go on without one, and the record says so in one bit of its circumstances. The name stays in the body, where it already was,
so it means the same after an import.

## Restricted notes

| Option | Why it was or was not chosen |
| --- | --- |
| Hide the text at each way out | There are over a dozen, and each new one would leak by default. A redacted export would also fail its fingerprint, and lose the note on import. |
| Encrypt to the named carers | An emergency with no server could not open it, and losing their PINs would destroy it. |
| **Encrypt where it is written, with a key on the roster** | Chosen. No export, cache or paper needed changing. The key comes back with the roster, through any change of kit. |

The cost is that a plain export no longer carries a readable note to a new site. So each note has a key of its own, which an export gives for a logged reason, and the kit can derive them all.
