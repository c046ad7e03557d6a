# N4256, N4257. Leavers erased the last copies of photos, on a backup's word

**Found by** an independent tester (a model), before 0.9.0. **Fixed.**

**N4256 showed** when the keepers of five saved photos were retiring, the other phones had no room, and a spare or a USB copy was connected. They rightly waited until the server was restarted, and then all erased themselves. With the server lost, none of the photos came back. One leaver did the same after a replacement, while her fellow keepers were off shift.

**Cause.** A server remembers only in memory which pictures phones have kept, and it learns that again only from phones that are staying. So it took the saved photos for new ones that had found no room. Any leaver was excused from those once a backup had them.

**Fix.** A leaver is excused only from a picture that is known never to have been safe, or from its own unsaved one that it has no duty to keep. A leaver's copies also show that a picture may be saved, so that is repaired as one.

**N4257 showed** when the stick was out, so that the USB copy was in its bare mount point. `status` warned of that, but the author of three photos was told "On a backup", and could retire. They died with the server's disk. The metric `usb_copy_current` was 1 too.

**Cause.** Only the status knew that the copy was on the server's own disk.

**Fix.** Such a copy says so in its handshake, and keeps nothing in the phones' place. The metric is 0.

**Tests.** `TestALeaverKeepsASavedPictureThoughAMirrorHasIt` and `TestACopyOnTheServersOwnDiskKeepsNoPictureInThePhonesPlace`. Both failed before.

**Cost.** One byte in each handshake. After a restart, a leaver that had one of the first copies of a picture that never became safe waits until other phones have room.
