# Whose clock is the site's

## The problem

A phone a year slow called no blood expired and no dose early. Trusting the server would only move the fault: a replacement with no
battery or network is the likeliest wrong clock on the site, and one that was 3 hours fast called every dose late.

## Options

None of these was timed; the choice was made on the cases in `TestTheLargestGroupOfClocksGivesTheTime`.

| Rule | Why not |
| --- | --- |
| The server's clock | One wrong clock makes every phone wrong. |
| The median of all clocks | With two clocks it picks one in silence, and with phones that have lost their date it can be 1970. |
| The latest time in the history | One fast clock puts the site ahead for good. |
| **The largest group that agrees within two minutes** | Chosen. Right clocks agree, and wrong ones are each wrong in their own way. |

With no group of two, nobody is corrected and the phone says that there is a dispute.

The correction is applied where the server reads its clock, and where a phone dates a write. So stamps and the fold
needed no change. A phone puts its clock and its present correction in each report, and the server answers only if that is out of date: a site whose clocks are right sends no
more messages than before.

**A wrong guess:** that "as of" could follow the vote both ways. The simulator's seed 101 sets every phone a year ahead. They outvoted a right server, which
then called a chart whole as of next year, while a write was on its way. No vote can tell that from a server a year slow. But an early "as of" is true in
both cases, so phones can move it back, and never forward.

## What can go stale

- **Votes.** They are kept against the monotonic clock, which stops while a laptop sleeps. The phones' old votes would then agree on a time hours
  ago, and outvote a right server. A jump of the server's clock therefore clears them.
- **A report that was long in a queue** makes its phone look slow. The answer echoes the reading, and the phone ignores one older than 30 s.
- **A stored correction.** It must last through an outage, but if the owner sets the clock right it would double the fault. A closed app cannot
  tell that from time passing. So once the clock has leapt half the correction, or gone back, the phone only says that it was wrong.

## The zone

It is in the roster, so every phone and every replacement has it. The default is the first app's, not the server's: small servers are left on UTC, and the
phones are set to the clock on the wall. A default is marked as one, so that a phone with an old roster cannot undo the operator's choice at a rebuild.
The engine now carries the zone database, since Go in a browser knows only today's offset.
