# Room for pictures

With 64 MB on each phone, new pictures stopped becoming safe on day 2 to 4. They were coded only to outlive two phones, so a raid that left a third of the phones took nearly all.

- **A budget is half of the free storage,** from 64 MB to 1 GB, unless one was set. A larger fixed default would fill the cheapest phones. The cache of charts stays as it was, since that is also memory.
- **Records keep 15 months of room,** at the site's own rate. Pictures borrow what pages have yet to fill, and are cut back as pages need it. A fixed split wastes half of the room in the months when a raid is as likely as ever.
- **The widest code gives a picture back from any fifth of the phones.** Two thirds may go, and shares are never all in place.
- **The oldest are cut first,** and never below what outlives two phones. Discharged patients' first would be better, but the code that places shares knows no charts.
- **A sync brings at most 4 MB of pictures' shares,** so that a new phone is not on the air for minutes.

In the raid drill (240 phones, a third left, 66 photos a day for two weeks) 0.8.0 lost 915 photos. With this, two runs lost 10 entries and 1, of any kind, and listed them all.

A wrong guess: that a browser says how much is free. Chromium answers 10 GiB whatever it allows, so its budget is always 1 GB.
To fall back to 64 MB would leave a site of browsers as it was. We kept 1 GB, and a browser that was allowed 110 MB stopped saving at the 50th picture of 4 MB, on a site of eight. It never recovered.

**So a refused write lowers the budget** to what the phone holds, on every host.

- **That alone cannot work,** as reading the code showed. A phone that cannot store a term is released from nothing, a shorter share is written before the longer goes, and a disk's log needs room even to delete.
  So a phone that holds 32 MB sets 32 MB more aside, and frees that at the refusal. A sync now cuts at most 4 MB of shares, so that those fit. It was a twelfth of the room.
- **Only the room for runs and shares falls.** A plain cut of the budget would also shed shares with no release, and squeeze the writes that are carried for others.
- **It rises by a quarter a day, and only into room that a trial write has found.** To lift it after a time was rejected: each return to the wall would leave more symbols that cannot be cut.

The browser was back at 58 MB within seconds, and saved through 70 pictures and a reload. A command-line phone whose disk another program filled went on saving, and fell from 82 MB to 57. On such a disk 0.8.0 saves nothing until somebody frees it.

What it costs: 32 MB on each phone that holds as much. That site of eight then showed [two more faults](bugs/N1600-N1601-one-phone-with-little-room.md).

Not measured: a whole mission of 30,000 pictures.
