# K25. A faulty phone can cause a gap that is not real

**Found by** the project's own records. **No fix is possible.**

An honest phone can be the last witness of some positions, with their signed index lost to damage and only its list left. A faulty phone that invents positions sends the same messages. If the server believed neither, it would say `whole` without the honest phone's records, which is the worse error.

The server lists such positions as missing, and says that it cannot tell whose they are. They clear when they are written off. A server's revocation no longer signs for them (K17).

**Test.** `TestAServersRevocationAllowsNoPositionOnOnePhonesWord` has a phone invent 99 positions, and demands that they are counted as missing.
