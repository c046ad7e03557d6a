# News with the list

## The problem

In a rebuild of `ridgeback-wifi` that took 140 s, lists and news took 22 MB and about 25 s of air. The first of each needs 6.6 s.
The rest was a round every 8 s, of about 6.5 kB and two round trips for each phone. One kB to every phone costs 0.15 s.

A scratch build logged each of those messages as a phone got it. The list has 8,000 lines, of which over half are units of blood.

| In one round | Bytes | Why |
| --- | --- | --- |
| The ward's care, with its stamps | 2,900 | Any news of under 4,096 positions came with its bodies, though posts had shown them. They came a third time with the notes, after the rebuild. |
| The positions that the list holds | Up to 1,500 | An early list offers news of the dead server's last two pages. Phones hold scraps of those, so the set had 1,378 spans. |
| The lines that are still being gathered | About 2.5 each | They were sent whole each time, and a long outage has hundreds. |
| The list's real changes | 700 | |

## What was done

| Change | What it gains by itself |
| --- | --- |
| A request for the list also asks for the news of what that has gained, and the answer has both. | Two turns of four. The app also goes by each list as it comes, and not a round trip later. |
| Under an early list, or while notes are waiting, a phone that has posts gets an outline. | 2,900 bytes become 550, and 650 for the blood, which a server does not post. |
| An outline names a chart by its line, its entries as "the last so many", and an author by three bytes. | About 10 bytes a chart and 7 an author. Before, a whole outage's outline took 17 kB. |
| Charts with up to six records of care between them share one sum. | A unit of blood has one or two, so it costs about 3 bytes. |
| A phone names up to 1,024 charts that differ, and not 128, before it asks for the whole ward's care. | One missed post now puts up to six charts in question, and the whole care of a long outage is 145 kB. |
| An early list offers only the last four stretches of the old pages. | Up to 1,400 bytes a list. |
| Changes name only the lines that have begun or ceased to be gathered. | Nothing is paid for a line that stays as it was. |
| Changes count a line's gains in the old server's term too. | 84 to 254 lines of the first list, at 12 bytes each, are not sent again. |
| The first list also brings the news that the last server had named and not sent. | One or two round trips before the screen is right. |
| The first ordinary list follows from whichever of a phone's two lists is nearer. | A sequel already has the outage's new lines, which were being sent a second time. Not timed. |
| A borrowed list is kept while a phone waits with it. | It was dropped after a minute, so a slow backlog could cost each phone a whole list of 72 kB. Found by reading, and not timed. |
| A list that names many silent phones is deflated. | Each took about 55 bytes, and takes under 20. Not timed. |

Together, but for the row on naming charts and the last three, with 240 s of outage and one run each on 8 cores:

| Until settled | Before | After |
| --- | --- | --- |
| Lists, news and their requests: seconds of air | 15.3 | 8.7 |
| Their messages | 8,700 | 4,700 |
| A later round, bytes | About 4,000, and 6,500 after the whole outage | About 2,000 |
| Settled, s | 91 | 87 |

Care was no sooner ready, since every ward then waited for the directory.

## Why the doubts are as safe

Only a sum of 64 bits shows that a phone has a chart's care, as before. Each mark now names its chart too, so one chart of a group cannot make up for another.
The short names of authors only tell the phone which records to add up. A wrong guess gives another sum, and the care is fetched.
An outline names the edition of the list that it was made for, and any other refuses it.

## What it costs

After a short outage, a ward's notes and ordinary vital signs now wait for the end of the rebuild unless their chart is opened, as they already did after a long one.
That holds only while lists are early. A post that was missed is fetched one round trip after the list, as before.

## Tried, and not kept

| Idea | Why not |
| --- | --- |
| Code a list's new lines in columns, with each key's shared start left out | 877 lines took 6.9 kB in place of 7.8. Two thirds of it is the keys' random digits. |
| One sum for the whole ward | The blood is never posted, and some patient has always moved, so it would nearly always differ. |
| Code an ordinary day's news against the 200 entries before it | A batch of 68 entries would take 2.2 kB in place of 4.8, but the codec cannot start from a context. Deflate with a dictionary saves only 0.6 kB. Four fifths of the bodies' bytes are notes and vital signs. |
| Ask for the list less often | It says which phones are silent. |

## Wrong guesses

- **That the list's steps were what made each round long.** They take 250 to 480 bytes.
- **That taking lists is most of an app's work in a rebuild.** In a profile of 180 apps it was under a tenth. Folding charts, for the board and for forms, was over two fifths.
