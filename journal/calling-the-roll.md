# Knowing, at the moment of a dose, that nobody else has given it

This is 0.8.0's design. [One table of who has been heard](who-has-been-heard.md) replaced it.

[Silent phones](silent-phones.md) left three holes: a phone that has only just gone, a phone that nobody expected, and a hub that lies (R4, R30).

## A phone that has only just gone

| Option | Result |
| --- | --- |
| Notice silence sooner | Pings and their airtime grow as the wait shrinks, and some wait always remains. Not built. |
| Call the ward's phones whenever a chart opens | About 12% of the air at 180 phones, by arithmetic. Not built. |
| **Call them when Record is pressed on a dose** | No wait remains, and doses are few. |

A server already dates each phone's word by an echo of its own clock, so its call is an echo that must come back at once. It keeps no state for the form, which asks again until all have answered.

## A hub that lies

| Option | Result |
| --- | --- |
| Unsigned lists of posts | They catch a faulty hub, and no stolen one. |
| Signed counts for every topic | They grow with the outage: about 1.8 kB for 256 topics, to each colleague at each change. Not built. |
| Signed lists, dated by the site's time | One wrong clock would put its ward in doubt for a whole outage. Not built. |
| **Signed, numbered lists of the newest 64, and a random number in a form's call** | Screens catch a dropped post, and forms catch everything. |

## What cannot be known

Each row is two histories in which every other device gets the same messages, and a dose is given in only one. Doubting both is the only other choice. The figures are the share of due doses in doubt on the boards of `TestDoubtIsRareOnAnOrdinaryDay`, each from a build with that rule.

| No dose | A dose | To doubt both |
| --- | --- | --- |
| A phone is put away, and leaves reach. | It is then taken out. Its own form warns that nobody can be asked. | 44% if that lasts for its first 2 minutes of silence, and 54% for 10 |
| Another ward's phone vanishes in use, and has not opened the chart. | It opens the chart afterwards. | 2.0% with two wards, and it grows with their number |
| A phone was heard 5 s ago. | It left reach 4 s ago. | Every screen, always. Only a question tells them apart, and the form asks it. |
| The server dies. | It had just saved the API's dose on three phones that nobody hears. | Every dose of every outage |
| A hub passes on a phone's lists as they come. | It passes on older ones, in step. | Any phone whose clock differs. The form's call tells them apart. |

## The ordinary day

| In doubt | Boards | Server | Forms |
| --- | --- | --- | --- |
| Before | 6 of 594 | 6 of 720 | 6 of 594 |
| After | 6 of 594 | 6 of 720 | 6 of 594 |

That is 0.9% in all, and 1.0% on boards alone. All of it is the one minute in which a phone in use is out of reach.

## The judge

`TestNoGivenDoseIsPlainlyDue` had restarts, dead spots and outages, and read only boards and the server. It now has hubs, a cut cable, rebuilds, leavers, power cuts, failed reads, wrong clocks and the API, up to three at once. It reads forms and charts too.
Its failed reads are of the chart cache, and only one clock is wrong at a time. It does not play blood or flags.

0.7.0 fails 76 of the first 100 stories: first on the server in 44, on a form in 30, and on a board in 2. On this code it found N940, N941, N946 and a hole in the fix of R4.

Of over 21,500 fresh stories, four failed. One was N946. In three the doubt was right: a leaver's write-off had been destroyed with its server, so the story's operator now repeats it.
Those runs, and that of 0.7.0, were dated a week before 2025, when no clock has a vote. So they never tried a corrected clock. The stories are now dated later, and 4,000 of those have passed. **The 20,000 have yet to be played again.**
