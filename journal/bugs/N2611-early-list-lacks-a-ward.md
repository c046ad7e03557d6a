# N2611. Early in a rebuild, a ward can lack a patient whose return is in doubt

**Found by** a review, which [compared early lists with whole folds](../independent-check-0.9.0.md#the-changes-after-9b3fbae7).

**How it shows.** A patient has care after their discharge, so they are perhaps back. With no server, another ward gives them care. That ward's board lacks them until the history is back.

**Cause.** An early list follows from an earlier server's, and folds no chart. It cannot see that the patient was only perhaps back. Package `lists` names the other cases.

**Fix.** An ordinary list marks such a patient, by a name among their wards that no phone takes for its own. The early list then adds each ward that has given them care. That was 1,133 of the review's 2,183 cases, which were not drawn again.

**The rest.** A patient who had left is on no list. If they come back with no ward, or to a place with no phones, only their old records say which ward has them, and until those are here they cannot be told from a new casualty.
What their author had seen is no guide, since an app vouches for the whole past of a chart that it takes to be new.
So an early list gives such an arrival to every ward, until the directory shows that the chart has no past. An arrival in a ward with phones is listed as before.

**Cost.** Early in a rebuild, every phone fetches the whole of those charts, and not just their summaries. An app's form fills in its own ward, so they are few unless staff register casualties in a place with no phones. That was not measured: the drill's arrivals all name a ward.

**Tests.** `TestAPatientWhoWasPerhapsBackIsListedForAWardThatHasSinceGivenCare`, `TestAPatientWhoIsBackInAPlaceWithNoPhonesIsListedForTheirLastWard` and `TestOnlyAPatientWhoMayBeBackWithNoWardIsListedForEveryWard`.
Two rows of `TestASequelListsEveryChartInEveryWardThatMayNeedIt` demanded the old answer, and now demand every ward.
