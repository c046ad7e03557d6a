# K5. At a full site that changed staff, old pages wore down

**Found by** the project's own records. **Fixed** for a handover of up to a day. For a longer one no general fix is possible, and the server warns. That is a stated limit of promise 1.

**It showed**, with twelve phones of which three were replaced four times, as a page of 421 symbols where 516 are promised.

**Cause.** A newcomer's room was held back only if some phone had been silent since it came. A leaver who showed their successor round was not. And the time of joining was only in the server's memory.

**Fix.** Each phone that joined in the last two days is taken to replace one that came at least a day before it. The enrolment's record has its time.

After a restart, earlier leavers were unheard, and newcomers' shares were cut short for their sake. The checkpoint says when each was last heard, and one that had lapsed no longer counts for that.

**What failed.** Pairing newcomers with every phone that was over two days old left a site's second day unguarded, and broke the older test.

**Test.** `TestOldPagesStayThickWhenLeaversOverlapWithNewcomers`, which restarts the server too.

**Cost.** A site that really grows plans its shares for the old staff for two days, and at a full one new pages stay plain for that long. Roster key 62.

## A longer handover

Take two full sites of twelve phones, each of which gains three. In one they stay. In the other, three old phones go with no word after any number of days. Until then the server sees the same of both. The first must have its waiting writes made safe in the new room, so the second's are too. When its phones go, it has fifteen phones' history and twelve phones' room, and may drop none of it. A longer wait than two days only moves the line, and keeps the first site's writes unsafe for that long.

So pages get thinner, and `status` counts them and warns. With three days' overlap, the thinnest old page went to about 450 symbols. Repeated twelve times, that fell to 396 and stayed there, where 258 decode, so the pages still outlived any two phones. A site that loses more of its room would go lower.

**Test.** `TestOldPagesOutliveTwoPhonesAndAreWarnedOfWhenLeaversOverlapForDays` demands the warning, and that old pages outlive two phones.

**Measured, and not built.** Essentials have twice the symbols of the other bodies, and could give that room up. At the end of that test the twelve phones have 2.73 MB of symbols, and 516 of every block would take 2.78 MB. So all of that surplus would about cover this loss of a fifth, at the price of the essentials' smaller number of phones, and no larger one: a site can gain and lose any number. The drill of twelve weeks was not run again.
