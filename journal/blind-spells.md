# Writing off is not hearing

**The problem.** A mirror was made the server after its site was overrun, with 3 of 180 phones. The operator wrote off the rest. An allergy had been saved after the mirror's link was cut, and its chart said that nothing was missing.
No position was known to be absent, because the lost entries were the last of their term. Only the unheard phones could have said that the term went on.

The caution must come when three phones that could have had every copy are given up. It must not come when three members of staff have left without retiring their phones, which happens every week.

| Option | Why not |
| --- | --- |
| Count the written-off phones that this run of the server has not heard | After any restart, that is every leaver. |
| The same, unless the server is on its own disk | A replacement that is restarted before the write-off is on its own disk, and forgets. |
| Mark each write-off as "unheard" | Revocations need the same mark, and a phone that turns up needs a record to take it off. Nothing says which takeover the mark is about. |
| Treat the end of the old term as a written-off gap | No gap is known, so `missing` would count positions that may never have existed. Nothing could end it for one chart. |
| **Record each takeover with its unheard phones, and strike them off as they report** | Built. |

With that list on the roster, the caution is a function of the roster: three of its phones are written off or revoked. So undoing a write-off, a revocation, a phone that turns up, a second replacement and a thief's void acts needed no code of their own.
Apps work it out with no server.

**When there is a spell.** Whenever the previous term was another server's, which the roster shows however often this one restarts. Also when a server's own disk proves to be behind the phones, or it was stopped for over a sync period and a minute, since copied writes can then be lost.
Checkpoints say when each phone was last heard, and are signed once a period, so a shorter stop cannot be told from none.

**Who is a leaver.** One that had been silent for the site's `absent-after` before the old server's last word. A tighter rule, by the length of the outage, was set aside: a shift that arrives in the blind minutes would be its keepers.

**Which charts.** Those with a stay that had begun, and whose discharge was not stamped before the spell. That goes by terms where it can, and by clocks only for what was written with no server.
A stay with no registration that begins within a day counts too, since the registration may be what was lost. Blood in stock has the caution as well: a lost record may have discarded it.

**How it ends.** It is an alert, so acknowledgements carry the check with no new kind of record. The inbox has no button for it. A list that could be cleared with thirty taps would record no check.

**Cost.** One small roster record for each takeover, with 5 bytes for each unheard phone, and at most one a minute while they report. Those go with the next sync unless they change a caution.

**The date is only the spell's end.** Its start would help a clinician, but the server knows only a time by which records were safe, and not one before which none is lost.
