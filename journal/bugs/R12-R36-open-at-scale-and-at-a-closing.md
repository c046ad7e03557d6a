# R12, R13, R22, R24, R28 and R36: looked at, and still open

**Found by** a review of the project's own records. R25 is [K49](K49-slow-writes-on-a-loaded-machine.md).

| Id | What was tried | What came of it |
| --- | --- | --- |
| R12, a connection that closed in a first fold of 67 million events | Growing such a site again, to repeat it with the log kept | It was stopped at 97 MB after five minutes, on an overloaded machine. A panic in a fold would have shown so, and now marks one chart (A8). That is only a guess. |
| R13, 2,000 nearly full phones | Nothing at that size | Y6's limit on sealing may lower the peak. That is not measured. |
| R22, slow stamps on real TCP | Nothing | The harness distrusts a run in which ns-3 is late, and the machine's load was over 200. The bisection is still to do. |
| R24, damaged shares of 0.6.0 | Reading K2's three attempts | Its test gives the decoder seven damaged shares and nothing else, which would take millions of guesses. A server that replaced old shares beforehand would prevent it. That was not built. |
| R28, a partial board after an upgrade | Checking the two ideas | The charts that were written on last are already folded first. Keying summaries by a version of the fold would not help a release that changes the fold, as this one does, and a forgotten version would give wrong answers. |
| R36, void shares at a closing | Reading both halves | A partial answer is already asked for again (`Salvager.Gather`). The other half has no fix within the test's story: the phone has erased itself and the only server is lost. Either the archive must carry those symbols, or the phone must not erase them. |

**Tests,** all expected to fail: `TestUnequalStartsAreFoundBeforeNoiseInSharesWithNoChecksums`, `TestABoardIsCompleteJustAfterAnUpgrade` and `TestSharesThatAClosingServerTookOutliveIt`. R12, R13 and R22 have none.
