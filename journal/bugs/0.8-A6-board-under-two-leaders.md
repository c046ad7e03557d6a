# A6: with two leaders, an app's board lacked a saved patient and gave no warning

**Found by** a checker of recorded histories. **Fixed.**

**Trace.** In a history with two camps, the app's server was `caught-up`, with six of twelve phones unheard. Three patients had been saved on the other server half a minute before. The open chart said that some phones had not been heard. The board said nothing.
Its sentence had a case for `rebuilding` and for `gaps`, and none for phones that the server could not hear. It also took `gaps` from the last sync, and not from the newer list.

| Warn when | Outcome |
| --- | --- |
| The site is `caught-up` | No. A list counts as that whenever three phones are in pockets, so every board would warn all day. |
| Any phone is silent while in use | No. One flat battery would do it, and one phone can save nothing. |
| Three were lost within 30 s of each other while in use | Built first, and too eager at a large site: see below. |
| **Three phones have not reported since a takeover, or a fifteenth of the site's were lost like that** | Built. Those are the two sides of a split: the new server's and the old one's. |

The first is read from the roster's [blind spells](../blind-spells.md), so an ordinary restart does not set it off.

The second was weighed on 200 drawn shifts at 180 phones, where 36 walk out of reach each hour with the app open, in groups of up to three. That rate is a guess, and meant to be high.
A warning at 3 phones came in all 200, at 9 in 22, and at 12 in none. So fewer than 12 that are cut off there, with a server of their own, give no sign on this side.

**Cost.** After a rebuild, boards warn until all but two phones are heard or written off, which may be the next shift. That is true of them.

**Tests.** `TestTheBoardWarnsWhileThreePhonesMayBeWithAnotherServer`, with three cases that must not warn, and `TestStaffWhoWalkOutOfReachAreNotASplitNetwork`.
