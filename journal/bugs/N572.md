# N572: a phone that was copied while it was revoked was taken for one device

**Found by** the simulator, seed 1205379. **Fixed.**

A revoked server's unseen revocation of a phone holds until an operator dismisses it. If that phone's folder was copied meanwhile, the two devices took turns on one line of the roster. After the dismissal
the server heard the first that dialled, and said `caught-up` without naming the other, whose write was not in the history.

**Cause.** `Clones.Check` ignored the boots of a revoked phone, on the ground that a revocation is for good. Dismissal had ended that.

**Fix.** The server notes the devices that come with a revoked key, as it did for a retired one. When the line is next admitted unrevoked, all but the last get lines of their own.
Giving them lines at once would be simpler, but would let a thief grow the roster without limit. The notes are capped at 64.

**Test.** The story `reinstated-phone-was-copied`, which failed before.
