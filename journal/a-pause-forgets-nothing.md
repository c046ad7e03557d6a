# A pause forgets nothing

A server that stands still for 2 s must leave its term, since another may have taken over ([why](order-of-terms.md)). It also ended its roll call, and forgot which phones it had heard and whose copies counted.
Phones that were connected answered again within a second. Those that were off shift could not, so a pause of 3 s at night changed answers until the morning:
[nothing was saved](bugs/S25-pause-stops-saving.md), [one phone was given the history](bugs/S26-pause-makes-history-readable.md), and [doses were in doubt](bugs/S28-pause-unhears-phones.md).

## Options

| Option | Why not, or why |
| --- | --- |
| Keep the term when there is no spare | A blank replacement can be started beside a frozen server, which has never heard of it. Not built. |
| Forget as before, and mend each reader of `Counted` and `Heard` | There are over twenty. The site would still be `caught-up` all night. Not built. |
| Forget only the phones that were connected | They answer within a round trip, so the answer would change for a moment at each pause, and prove nothing that their report does not. Not built. |
| **Open a new term, and forget only on evidence of another server** | Chosen. |

## Why it is safe

An earlier entry rejected this, because the simulator called `whole` false. But the simulator only held each new term to a new roll call, which no promise does.
To the phones, a frozen server is one that is out of reach, and a server that is out of reach for 3 s has always kept its roll call. The same three things protect both:

- `whole` holds as of `as_of`, which a pause does not move. It is `stale` after 10 s of silence, and lapses after a minute.
- A phone that has met another server has that server's term on its roster, and hands the roster over before it reports. Any such term above the one in which the roll call began ends it.
- Another server releases a copy only by counting phones that have reported to it. This one can release theirs only by talking to them, and then it has the news.

The order of writes never rested on the roll call. It rests on the new term's number, which is unchanged.

The simulator now expects a new roll call when a server starts, knows of a rival's term, or closes its term for anything but a freeze. It still holds every `whole` to its `as_of`, and one that is not stale to the present.
It also compares who is unheard before and after each freeze, and gives a lone server no wait, as the host does.

A clock that is set back, a lost spare and an import also ended the roll call, and now only open a term.

## How long a phone has been silent

The size of the site, and whether more phones are expected, went by how long this run of the server had listened. That made a phone that was heard a minute ago seem silent for a week, and a leaver seem present after each restart.
Silence is now the time for which servers have listened since one last heard the phone: this run's, and what the newest checkpoint or its own disk shows.

- **The calendar alone was wrong.** A site that had been shut for a week, or a laptop that had slept, would have only the phones that came back first, and would send them the history readable.
- **Dropping long-silent phones at once after a start was wrong too.** A checkpoint that is signed just after a long sleep shows every phone as silent, and `TestANewServerSendsNoShareThatAPhoneHas` then saw 328 shares sent. They are awaited for one sync period.

## What is left

Earlier runs give contacts by the calendar. So if a site has been shut for over a week, and its server is started twice before the other shifts come, the second run takes those phones to have left.
