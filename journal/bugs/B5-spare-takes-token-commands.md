# B5. `token --revoke` on a spare exited 0, and did nothing

**Found by** an independent tester (a model).

**It showed** after one reboot of the main server, which came back as the spare. The command said "pending", and the leader honoured the token for good.

**Cause.** The command wrote a file, and turned every failure to record it into the notice that it was pending.

**Fix.** A spare, mirror or standby refuses `--name` and `--revoke`, and names the leader. A revocation that is not recorded in a term fails, unless no server is running and the site has never had another.

**Not chosen.** Passing the request on to the leader. A stolen spare could then put a token into the leader's log, where its own revocation would not void it.

**Test.** `TestAChangeOfTokensThatCannotReachTheLeaderFails`.

**Cost.** A script that makes a token on a spare must make it on the leader; the outside check did, and was changed. `--revoke` on a stopped server of a site that has had two exits 1, though the folder keeps the revocation.
