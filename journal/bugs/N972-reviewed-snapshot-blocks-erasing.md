# N972: at a close, phones with a revoked server's snapshot never erased themselves

**Found by** the simulator, at seeds 41016138, 41022568 and 41022989. Only the last two were traced.

**Cause.** Such a phone is kept until the records that its snapshot brought to review are safe. After a close nothing becomes safe, and the other phones erase their copies.

**Fix.** The archive stands in, as it does for all else that a leaver holds.

**Test.** The story `closing-after-a-snapshot-was-reviewed`.
