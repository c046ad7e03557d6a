# S9. Leavers erased the last copies in a mission that was opened again

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**It showed** when a mission was closed, and new phones were then enrolled. Three laptops that alone had room for the old photos each erased themselves a second after `retire`. The server died, and four of five saved photos were gone.

**Cause.** An enrolment cleared the roster's `closed`, and not its `archived`. Ten places excused archived positions without asking whether the mission was still closed: leavers, revoked phones, holders, the salvager, snapshots and the count of unsafe pictures among them.

**Fix.** `Roster.Archived` is empty once the mission is open, so no caller has to remember. The two places that describe the past use `OnceArchived`. Leavers, revoked phones, holders and the salvager all ask one function, `Shares.MustStay`.

**Test.** The story `leavers-wait-in-a-mission-opened-again`. Without the fix all three leavers erase themselves.

**Cost.** A second closing goes by its own archives alone.
