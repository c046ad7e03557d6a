# N300 to N304. What staff wrote next took back a stay or a dispute

**Found by** an independent tester (a model). The narrowing of N94's fix caused N300, N301 and N303.

| Id | How it showed | Cause | Test |
| --- | --- | --- | --- |
| N300 | Registering or moving a patient who had come back on a tag ended their orders. | The arrival that the tag implied was dropped, so the stay began again. | `TestAStayThatBeganOnATagGoesOnAsAnyOther` |
| N303 | A change of bed sent them to the ward of their last stay. | The same. That arrival had the ward. | The same |
| N301 | A merge discharged a red patient, whose last stay had been closed after the tag's triage. | The discharge went by when it was typed. | `TestAMergeTakesNoTagOffTheBoardsWithoutAWord` |
| N302 | Correcting the tag's triage took them off every board. | Only a triage that stood implied an arrival. | `TestCorrectingATagsTriageEndsNoStayThatHasOtherCare` |
| N304 | A move or a discharge ended N200's dispute, though its author had not seen the other ward's registration. A third ward's replaced the second's. | Only the last registration after the last change was looked at. | `clinic/elsewhere_test.go` |

**The rule behind them,** and behind N36, N94, N95, N117 and N237 to N239: a record speaks only of the stay that its author had seen. Each fault came from judging a chart by its last
record, in one order or another. Now a tag's arrival is judged by the records before it, and is dropped only if the next author did not have the tag. A registration in another ward stands until it has been seen.
Where two stories fit the records, the chart raises `stay` or `place`.

**How it was checked.** The old and the new fold were compared on about 95,000 drawn charts, and an example of each kind of difference was read. That found three faults in the first version of the fix, and N260.

**Left as it is.** A tag whose care all came before the discharge of a stay that was under way is taken for a slip in the number, with no alert. N94's tests ask for that.

**Cost.** Stored charts can gain a stay or an alert, and be back on a board. An outside system's discharge no longer settles N200's dispute, as it settles none with a phone's move.
