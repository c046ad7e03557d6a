# Following the cards

**The question.** Does somebody who has only the cards get a site back, after it has lost its server and router, and after a raid? The tests press the cards' buttons, but their browsers trust the site's authority or ignore every certificate. An operator's does neither.

**The method.** A model followed the cards by a script, and read each screen. It used real servers in network namespaces, four apps in Chromium, the card's own two commands, and an operator's browser that had to go past each warning.
The stick was a folder, and the router was a change of addresses. Each way was played once. No person, phone or router was tried.

## The steps

One step is a press, a field, a file, a warning, or one piece of work with cables.

| Server and router lost, with no standby | 0.8.0 | Putting the address back | Keeping the new one |
| --- | --- | --- | --- |
| To start the replacement and open its console | 10 | 10 | 10 |
| Its heading then | "Open the app on 3 more phones", though four were open | "This server has a new address" | The same |
| Then, for the operator | None | The 4 that the console lists | 2, to print the poster |
| Then, on each phone, once it is on the Wi-Fi | Walk to the console, 3 presses and a scan | None | 1 press and a scan |
| Records, of those written before and in the outage | 8 of 8 | 8 of 8 | 8 of 8 |

Once the address was back, every phone said "Saved" within 8.5 s, on a busy machine.

| A raid that takes the server and one phone of four | 0.8.0 | A mirror | A blank machine and the stick |
| --- | --- | --- | --- |
| To open the console, signed in | Not played: it has no such card | 4 | |
| To the printed report, in all | [Counted as 13, and one for each lost phone](the-site-was-lost.md#results) | 12 | 17 |
| Records | | 7 of 7 | 7 of 7 |

The count for 0.8.0 leaves out signing in, so it stands beside the mirror's other 8.
**All times for people are estimates, by a model:** 10 to 20 minutes for the first disaster, most of it in the router's menus, and 5 to 10 for the second, once the machine and the survivors are in one place.

## What misled

| Where | What happened | Now |
| --- | --- | --- |
| A raid, step 4 | A survivor that had scanned the code said "No server of this site has answered there. Check the address". No phone is let in before the choice, so the address was right. | The card and the console say that this is so until the rest are revoked. The phone still cannot tell. |
| Both cards | **Open the console** brings a second warning, since the server now has the site's certificate. A mirror's console first needs a sign-in. | The cards say so. |
| The poster | **Print the poster** opens a page with another button of that name. | The card says so. |

## Three faults that an earlier walk found

**A `<details>` shut at each redraw**, which hid the router's steps. The console compares each drawing with the page, and an opened one differed. Charts did the same whenever a record came.
Ignoring `open` in the comparison would not do, since the console replaces a whole parent when its children change in number, and the app replaces the whole screen. So both copy the reader's choice into the new drawing first.

**"The site was lost" left a mirror's console at "The server does not answer".** Our first guess was that the mirror takes a new identity when it starts again with the kit. It does not: its chain was the same bytes before and after, also on a mirror that had been locked.
The cause that we could reproduce is that a leaf listed the address that the machine had at its start. A mirror that has since been put on the survivors' network gets another leaf at its next start, and a browser's exception is for one leaf.
Making the leaf follow the present address would break a console that is open on the machine itself, at each change of router. So it no longer lists that address: each leaf gains the one that its client reached anyway.
A leaf can still change under an open page, if `--url` names an address that has since moved, or every 30 days in Safari. A page cannot tell that from silence, so the card says to load it again.

**New address kept the code of a server that had gone**, and disabled the banner's button meanwhile. It drew the code once. It now follows the link, and asks again when that ends.

## The network's faults, with 36 command-line phones

One run each of a script outside the project, at 10 writes a second, on a busy machine.

| Case | All copied with no server | All safe with one | Exported |
| --- | --- | --- | --- |
| Server and router lost, and a new subnet | 3.8 s | 3.7 s | 604 of 604 |
| Only the router lost | | 3.7 s | 404 of 404 |
