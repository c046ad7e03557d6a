# N186. A standby refuses a phone's file, though the manual said that any server takes one

**Found by** an independent tester (a model).

**Ending.** The manual was wrong, and the program is unchanged.

A standby has no records until it takes over, and it takes over only for a phone that has found no other server. A file is no such sign: it may be days old, and the site's server may be at work beyond a broken link. So the standby refuses, and says why. A blank server that is started from the kit takes the file.
