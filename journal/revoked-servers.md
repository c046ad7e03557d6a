# What revoking a server excludes

A revocation lists the positions that the revoking server knows of, and voids the rest. An outside check made 20 allergies safe on three phones, switched them off, and revoked.
The 20 were then in neither the history nor the review. A page that ran past the last valid position was also reported as a copy, could not be served, and kept a good copy from being stored,
since it seemed to make that redundant. A test of the second gave back 0 of 40 valid entries.

## Options

| Option | Why not, or why |
| --- | --- |
| Refuse to revoke until the site is whole | A theft is when phones are missing, and the thief is served meanwhile. |
| Widen the revocation as phones come | Needs the kit each time, and cannot tell late honest entries from the thief's. |
| Move such runs to other keys on the phone | Needs a read and a write, either of which can fail, and a way back when a second revocation allows more. |
| **Withhold them in memory, by the roster** | No stored format changes. They leave the holdings, so every count of copies is right with no change to it. |

Phones keep a withheld run until all its events are in the history and safe. Releasing it once the server has it would have put safe writes on one disk. The cost is that
a phone may pass its budget by those runs. Counting them against it could leave no room for the copies that release them.

The valid start of such a run is sealed again without review. That trusts the stolen key for positions that were valid, which any run that ends in time does already.

Phones that the old server enrolled, unknown to its replacement, were refused outright, and may be the three that hold a safe write. They now count as revoked phones, which may hand over.

## Why the simulator had missed it

It drew thefts, and excused the result: its claims left out "what revoking a server gives up", down to whatever shared a run with a void stamp. The checker had been written from the
manual's limits, and this limit was a fault. It now demands that every body on a phone that is not revoked is in the history or in review, and draws a revocation made while the last
writers are away. With the step to review turned off, 4 of 400 schedules catch it.

It caught one fault of the fix at once: a request made with the channel full granted no bytes, which a phone reads as a cancellation, and the site said `rebuilding` for 40 s.

## Copies on a stick

Every server has the copies' key, which is what lets a replacement use a stick that is plugged in late, with the kit already locked away. A key for each server from the start would
lose that at every site, to protect the few that suffer a theft. A chain of keys, where a newer one gives the older, needs an order of servers, and a blank one knows none. So the shared key stays until a
revocation, and then each server uses one agreed between its own key and the site's. That needs nothing new in a server's identity, so it works for spares made by earlier releases.

## Imports

An export has no site's name in it, and earlier releases' exports never will. So kinship is read from the history: a site was moved from another if its history begins with that one's phones.
Treating any earlier import as kinship was simpler, but would let a second export of an unrelated site through.

Imports also keep the time of the first stamp. The fold calls a dose late by its stamp, so every imported dose had looked late.

## Three forgeries that no rule can refuse

In three cases a forgery and a true record give the server the same evidence. To refuse both could lose the only record of a dose, so it takes both, and says what it could not check.

| The case | Why no rule can tell them apart | What the server says | Test |
| --- | --- | --- | --- |
| A revoked server had signed for positions that the revoking server lacks. Its key can still fill them. | A thief's checkpoint looks like a true one whose last entries are on absent phones. What comes later has that key's seal either way. | The positions are a gap. `except` counts, for good, each entry that fills one. | `TestPositionsOnARevokedServersOwnWordAreAGapAndWhatFillsThemIsAnException` |
| A replacement has only part of a page, under a revoked key's seal. | An honest phone that was away has such parts too. The roster has a fingerprint of each whole page. A hash of each entry would put 8 MB on every phone for each million. | The site has gaps, and `except` counts those entries. A forgery is thrown out when the rest of the page comes. | `TestAForgedPartOfAPageIsDeclaredUncheckedAndGoesOnceTheRestComes` |
| Only an entry's index is left, and its author hands in the body. | Each sealed hash covers many bodies, and cannot be worked out while one is absent. A hash of each body would cost every phone over a quarter of its history. | `status` counts it under `unchecked_bodies`. If a checkpoint covers the entry, a false body keeps the site from `whole`. | `TestAnAuthorsBodyIsCheckedIfItCanBeAndCountedIfNot` |
