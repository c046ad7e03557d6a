# N837, N841: a rescue kept its own copy of the server's rules

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** N837: copies of an allergy by a phone that a revoked server had enrolled were called forged, and left out. N841: a gap that the roster vouched for was not listed. Both rescues exited 0, and their new sites said `whole`.

**Cause.** `rescue` worked out for itself who is enrolled, whose writes are doubted, what was stamped and what is flagged. Each rule that the server gained later was missing there. N831 was a third case.

**Fix.** A rescue opens a `history.History`, as a server does, and asks that what was stamped. `review.Queue.Intruded` gives its flags. `Roster.EverEnrolled` and `Roster.Doubts` serve both.

Setting the two side by side showed seven more differences, which are gone too:

- A rescue ignored checkpoints. Rescue files did not carry them, so their format is now 4.
- It ignored a closing's archived positions.
- It dropped a void entry of which the phones had only the index, or too few symbols.
- It put a disowned phone's outbox straight into the history.
- It believed a stolen phone's copy of another stolen phone's write.
- It flagged a write whose second stamp the revocation trusts (the tester's lead).
- It sent a revoked server's rejected records to review again (the tester's lead).

**Not done.** Running a whole server inside the rescue would leave no second copy of any rule, but a server needs a certificate from the kit, which is what has been lost. The sorting of excluded runs is still the rescue's own, and it did not look for forged pages until [N4252](N4252-rescue-believes-a-forged-page.md).

**Tests.** `rescue/rules_test.go`, and "revoke the server" with "a rescue" in `TestNoActClosesAWayBack`.

**Cost.** 0.7.0 cannot read a new rescue file. Lines for review no longer have "after it was revoked" in their author.
