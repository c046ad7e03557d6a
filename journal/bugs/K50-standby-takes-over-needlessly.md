# K50. A standby can take over when the server is not dead

**Found in** the project's own records. **Ending:** no fix is possible.

**Why.** Take two nights. On one the server is destroyed. On the other it restarts slowly, or the standby and one phone are cut off from it. Until the server is heard again, the standby gets the same on both: silence from the server, and a phone that has nowhere else to go. So it must act alike on both. If it takes over after any finite wait, a longer restart makes that needless. If it never does, it is no standby. Asking for more phones fails on the night when only one is awake. A word from a server that is stopping would not help, since that server may never come back.

Phones that reach only a spare are the same case. The spare cannot stamp for them without becoming a second leader, which it does once they outnumber the leader's.

**What the product says.** The standby logs its takeover, and the site lists it as `used`. The two servers meet, and one becomes the other's spare with nothing lost. A waiting phone shows its writes as not yet safe.

**Test.** `TestAStandbyThatTookOverNeedlesslyLosesNothingAndIsListedAsUsed`.
