# K58. Unit tests had been loosened

**Found by** a review. **Fixed.** The product passed each as it was made strict again.

| Test | Now |
| --- | --- |
| The pacer's four bounds on queues | They are 100, 150, 100 and 30 ms, as before e362f50. That had been done already. |
| `TestTheAuthorsOfWhatIsMissingAreAskedFirst` | It covers a handful of entries too. There a slow author goes before phones that wrote none. |
| `TestAnIndexThatCouldNotBeMadeIsMadeAgain` | It makes the next phone's index, and demands that it names every entry. |
| `TestTheBacklogsCopiesGoAheadOfSyncs` | Each keeper must be promised the whole backlog. |

A reviewer (a model) who had not changed them read the three tests afterwards, and found that each demands what its row says.
