# N130. A mirror never found a standby that had taken over

**Found by** the outside check, the first time that it tried tokens at a mirror after each change of role.

**It showed** as a mirror that refused a new token for a minute after the standby took over, and went on dialling the dead leader. It copied nothing more, and would have learned of no later revocation.

**Cause.** A server reads the standbys' addresses from its roster when it starts, and while it leads. While it follows, it read only the servers'. So a mirror knew a standby only if it had been restarted since that was prepared. A spare is found by the standby, since its address is on the roster. A mirror's is not.

**Fix.** A server that follows asks at both kinds of address.

**Test.** `TestAMirrorFollowsAStandbyThatTakesOver`. Its first form passed without the fix: a standby that is prepared with no `--peer` searches its own machine, and had called the mirror.

**Cost.** Spares and mirrors ask twice a second at an address where nothing is switched on, as the leader does.
