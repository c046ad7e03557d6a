# Changing the kit

**The problem.** A kit is a sheet of paper in a place that gets looted. Whoever had it could make servers for ever, and the only answer was a new site.
The unlock secret followed from it too, so a phone that was revoked and kept offline opened any server that was stolen later. [The manual](../docs/guide/changing-the-kit.md) has the result.
The options that lost were argued, and not built.

## How anything comes to trust a new kit

| Option | Why it lost, or what it costs |
| --- | --- |
| The new kit contains the old seed, or the old kit's signature | The paper has about 7 rows, and every old key follows. But it needs the old kit, and a stolen kit is often a missing one. |
| The phones' agreements are the proof | They are on the roster, which a blank server lacks. It could not talk to a night shift that had missed the change, and an archive or a checkpoint could not be checked alone. |
| **A server of the old kit vouches for the new** (chosen) | The paper is all that a replacement needs, and both kits work until the last step, so the server may die anywhere. The test's second kit has 40 rows. An unlocked server can now make servers, so its revocation also ends every kit that it has vouched for. |

Accepting the new kit and refusing the old are separate. The first is harmless, since a thief with the old kit can make a server anyway. Only the second needs agreement, so a phone in doubt goes on working.

## Who agrees

The first idea was a majority of the roster. But a thief with the kit can draw the roster, and write into it a term of any number that enrols a thousand phones and revokes the rest.
**No function of the roster can tell his change from the site's.** What he cannot forge is when a phone first heard of a record. So each phone notes its roster once a day, and the kit in force is the
holder's choice and not the records'. That weakens the roster's second invariant. The other way, refusing to merge a doubted change, would have cut off the doubting phone and kept two racing sides apart for good.

Three phones agree, and not most, because each needs a person, and 91 people cannot be found in the hour after a looting. The app shows no prompt and no code: a thief could cause either, and staff would press yes.

A race has no automatic winner. Any tie-break could be ground out later by someone with an old kit, and an operator who had been told "done" would find the paper dead.

## One revocation

The change revokes every server of the earlier kits, the one that makes it too, which first restarts with a new key. Review of late stamps, vouching for pages, private copies and private handover files then
all follow with no new code. Writing the record first would have been one step, but a power cut after it would leave a revoked server that needs a person.

## Keys

Encrypting the disk again was not optional: its key follows from the copy key, so the old kit would have opened it without the identity. Putting the key back on the disk until every phone had the new secret would have reused
the upgrade's code, and left a readable server for a day just after a theft. The identity keeps a box for the old secret instead.

The TLS authority stays. A new one cuts off every browser until someone installs it, and with it the writes. Having a new root sign the old one vouches for the thief too. Sending two intermediates should suit browsers, but programs
that take the first issuer they find would fail for one root or the other. None of that was tried. It is the largest thing that a stolen first kit keeps.

## Cost

One run, with 500,000 events and six command-line phones, all on three cores: from the first agreement until the disk was encrypted again took 2.1 s. A phone wrote ten times a second
or as fast as its writes became safe, and the slowest of its 110 took 0.18 s. A blank server of the new kit then had the same fingerprint. A history of months has not been tried.

## What went wrong

- The lineage is a Go string, so that certificates stay comparable. CBOR wrote it as text and then refused to read it. A record that cannot be read changes nothing, so the command said "done" and no phone followed. The test on real processes found that.
- A phone worked out how many must agree from all that it knew, and the server from the senior ones. A fourth phone at a new site then wanted three agreements where two had been asked for.
- The first version treated the old kit's later acts as a revoked server's, whose revocations of phones hold until they are dismissed. That bounds a stolen server to one attack. A stolen kit makes any number of servers,
  and a server merges a roster before it judges its sender, so the thief could have shut out every phone, again and again, with no phone of his own. He could also have opened the last term. `roster/replacedkit.go` has the rules against that.
