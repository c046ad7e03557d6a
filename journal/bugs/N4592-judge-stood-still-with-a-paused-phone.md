# N4592. The simulator wanted a post of a write that the server had long passed on

**Found by** the simulator, in seed 9700792 of 1,500. The fault was the judge's.

**How it showed.** "False claim": an app had heard a phone, and did not show its saved write. But the app had said that it lacked all that was saved up to that very position.

**Cause.** A phone must post what it saved in its server's last 10 s. The judge counted that time only while the phone ran. This one was paused for 43 s, and its server worked on for 40 of them.

**Fix.** The time counts while a paused phone's server is running. If that has died, the phone must still post the write when it wakes.

**Test.** The story `a-server-passes-on-a-paused-phones-write`, which failed before.

**Not tried.** The phone dropped the write because a message that had waited through the pause passed for fresh word from its server. By reading, that could also happen if the server had died at once. Colleagues would then be in doubt, and not be shown the record.
