# N4620. Late in an outage, a search for stamps took a third of the air

**Found by** the drill, in `ridgeback-wifi` at full size. It came with the fix of [N4403](N4403-discharge-disputed-by-an-unstamped-move.md), and was in no release.

**It showed** as colleagues' records that were seen after 31 to 34 s at p99, where they had taken 3 to 6. `Missed` took 6.6 s of the last 20.

**Cause.** An app sought stamps for every chart that had any alert and any posts, though no server can have saved a post of the outage. The limit of 2,048 positions was applied after those already read were taken out, so each search went on to the next 2,048, back to the oldest sync of any author.

**Fix.** It looks only at the records that one alert names, and only for the stamp of one that was written with a server in reach, or before the app's last list. The limit is applied first.

**Tests.** `TestNoStampIsSoughtForPostsOfAnOutage` and `TestTheSearchForAStampEndsAtItsLimit`. Both fail under the old rule.

**Cost.** A record that was written out of reach after the app's last list, and then saved in the server's last seconds, is not looked for. If a command-line phone then follows it, the two show as disputed, with an alert, until a server is back.

**A wrong guess.** That hubs held too much back after a stall. With that turned off, seen took 55 s.
