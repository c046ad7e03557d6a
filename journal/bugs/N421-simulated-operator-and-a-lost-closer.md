# N421. The simulator's operator did not revoke a lost server that had closed the mission

**Found by** the simulator, seed 91000980. **Fixed** in the simulator. The product did as its manual says.

**It showed** as a phone that never erased itself. It had a share of a written-off page, and the server was destroyed 83 ms after the closing.

**Cause.** Only the server that first closed the mission takes such a share ([N99](N99-closing-splits-shares-between-servers.md)). If that one is lost, the manual says to revoke it and close again. The simulated operator did not.

**Fix.** It does so now, but only once the whole wait has failed, a phone has such a share, and that server is not running. Every phone must still erase itself, and the archive must still have all that it had.

**Test.** The story `closing-server-is-lost`, which is also the first story of that step.

**Cost.** None.
