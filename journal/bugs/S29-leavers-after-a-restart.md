# Each restart brought back the phones that had left with no word

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** With five leavers of ten, `status` said nothing of the phones' room for a day after each start, even once saving had stopped. With 22 of 30, and a restart every five days, no page was cut into shares, and one phone gave all 300 ten-day-old notes.

**Cause.** A phone's silence was dated from this server's start. So a leaver was expected for a day, and counted in the site's size for a week, after each.

**Fix.** Silence goes by [when a server last heard the phone](../a-pause-forgets-nothing.md#how-long-a-phone-has-been-silent), which checkpoints already recorded, and which a server now [keeps on its disk](S30-last-contact-goes-back.md) too.

**Test.** `TestARestartGoesByWhenLeaversWereLastHeard`.

**Cost.** None known.
