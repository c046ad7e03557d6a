# K5. At a full site that changed staff, old pages wore down

**Found by** the project's own records. **Fixed** for a handover of up to a day.

**It showed**, with twelve phones of which three were replaced four times, as a page of 421 symbols where 516 are promised.

**Cause.** A newcomer's room was held back only if some phone had been silent since it came. A leaver who showed their successor round was not. And the time of joining was only in the server's memory.

**Fix.** Each phone that joined in the last two days is taken to replace one that came at least a day before it. The enrolment's record has its time.

After a restart, earlier leavers were unheard, and newcomers' shares were cut short for their sake. The checkpoint says when each was last heard, and one that had lapsed no longer counts for that.

**What failed.** Pairing newcomers with every phone that was over two days old left a site's second day unguarded, and broke the older test.

**Test.** `TestOldPagesStayThickWhenLeaversOverlapWithNewcomers`, which restarts the server too.

**Cost.** A site that really grows plans its shares for the old staff for two days, and at a full one new pages stay plain for that long. Roster key 62.

**Left.** A leaver who stays for over a day, and then goes with no word, cannot be told from a site that grew and then shrank. The drill of twelve weeks was not run again.
