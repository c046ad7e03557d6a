# N946: a slow replacement that hears one phone calls a given dose due

**Found by** the judge of doses, in 1 of about 22,000 stories (seed 313583). **Fixed.**

**Cause.** The server was 3 hours slow, and one phone cannot outvote it. It then went by the last stamp, and so dated the end of the outage just before the last orders. The unheard phones seemed not to know of those.

**Fix.** While no two clocks agree, a silence is dated by the later of the server's and the phones'.

**Test.** That seed is always played, and failed before. **Cost.** One fast phone, heard alone, widens the doubt until another comes.
