# K57. The outside check had been loosened

**Found by** the project's own records. **Fixed.**

| It had stopped demanding | Now | Seen to fail on |
| --- | --- | --- |
| That an API write goes back to a first stamp that survives | A view with no gap that shows a later position of that term proves that it did. A new act brings one back on an old leader's disk. | A build in which the stamp that arrives first counts: 5 of 98 |
| That phones which wait for an upgrade stay unheard | They must be named, for 6 s at each step, and the site must not be `whole`. | A build that names nobody: 58 of 65 |
| The receipt of a large body on short links | It must get its receipt and become safe, and its phone's next write must be stamped, each within a minute. | 0.5.0, where it never becomes safe. The receipts came in time there. |
| A token at the first try | Only a spare's refusal is tried again. | Not planted |

The two time limits are as they were; see [K49](K49-slow-writes-on-a-loaded-machine.md). A spare's 10 s now start at the kill. They had started once the dead server's folder was deleted.

**New.** Every token, slip and sign-in is tried at every running server after each of ten changes of role, in about 11,000 requests. That found [N130](N130-mirror-misses-the-standby.md).

| Claim | Seen to fail on |
| --- | --- |
| Live tokens hold in every role; revoked tokens, and sign-ins that are expired or signed out, hold nowhere | 0.5.0 |
| A server that no phone has reached gives nothing for them | A build that does not wait for a phone |
| No slip works once it has ended | A build that ignores another server's renewal. The act's first form missed that, as it drew too few slips. |

**Its own mistakes.** It took `invite --cancel` of another server's slip for a fault, though that fails and says what to do. It took a standby's complaint about bad JSON for an operator's act.

**One claim is narrower.** With `-earlier`, boards from before the upgrade are not judged: 0.5.0 has C2, which failed a run.

**Cost.** About two minutes more in a whole run, and 90 s in `go test ./check`.

**The whole story**, seed 50 on e43fb669, had 140,814 writes and broke four claims. Two were [N136](N136-chart-lacks-a-new-authors-name.md). In the other two a frozen leader woke after 3 s, unasked, so its spare never took over.
That was the second in which the shell that had started the run ended, and a kernel wakes the stopped processes of a group that is orphaned. Those acts passed when they were played again. No whole run has been made since.
