# N977: a chart seemed to lack a cloned phone's unsent write, unmarked

**Found by** the simulator, at seed 41026784. **The fault was its judge's.**

**It showed** on 4 seeds of 60. A running phone is cloned, and both devices write. A new server hears the original, which is then wiped. The clone connects.

**Cause.** In all four, the claim was judged within 0.2 s of the clone's welcome, and before its first report. The server had then been told only that a heard phone had restarted.
Promise 4 allows for that: two devices are told apart only once each has been heard since a restart. The judge has that rule, but looked for the original among the present phones, and a wipe takes it off that list.

**Evidence.** With the original destroyed and not wiped, which no server can tell apart, the unchanged judge passed 100 seeds of 100.

**Fix.** The judge remembers wiped devices. The product is unchanged.

**Not built.** To call a phone unheard from its handshake would have satisfied the old judge. It would warn one round trip sooner, and take `whole` away at each ordinary restart of an app.

**Test.** The story `clone-arrives-after-its-original-is-wiped`. Other changes soon moved its one seed off the case, so it runs with 30 more, of which 7 fail under the old judge.
