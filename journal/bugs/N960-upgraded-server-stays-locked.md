# N960: no phone of 0.7.0 could unlock an upgraded server

**Found by** a review (a model), while reading for R7. No release had it.

**How it showed.** A site of three browsers on 0.7.0 replaced its server's program. The server stayed locked, and the browsers were not updated, until someone brought the kit.

**Cause.** A locked server asked only phones of its own protocol for its key. A browser takes an update only under a server's signature, which a locked server cannot make.
Protocol 6 is the first change since disks were locked. Each test of an upgrade had one phone, so its server was never locked.

**Fix.** A locked server asks any phone of protocol 5 or later. The two messages for that may therefore never change.

**Test.** "browsers of 0.7.0 unlock their upgraded server" in `web/test/releases.test.js`, which was seen to fail without the fix.

**Cost.** None.
