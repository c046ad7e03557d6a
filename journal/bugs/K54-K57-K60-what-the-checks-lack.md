# K26, K49, K54, K57 and K60. What the checks lack

**Found by** the project's own records. **Open in part.**

| Entry | State |
| --- | --- |
| K54 | The four failing seeds are mended, and the rate has left the promises. The simulator now draws more, and 53,500 schedules on the way found four more faults, which are mended. No run of 100,000 has been made on one commit. |
| K26, K49 | Neither has come again in the runs of the outside check since. No cause is known, so neither is shown to be gone. |
| K57 | The outside check is as loose as it was. |
| K60 | The simulator still draws no closings, and runs none of the host. `harness/e2e` has gained tests of tokens, slips and sign-ins across changes of role. |
