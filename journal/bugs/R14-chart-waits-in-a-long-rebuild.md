# R14. In a long rebuild, a chart in use took 260 s

**Found by** a drill of 67 million events. **Three causes are fixed.** That drill takes 80 GB and was not repeated, so it is not known which it met.

## A volume is away

**Reproduced small.** The drill's notes guessed at a chart outside the snapshot, with some positions that no volume covers. With one volume of five taken from every phone, such a chart waited for 66 pages of 80.

**Cause.** A page that no volume covers could be any chart's, so the chart waits for it. But opening a chart hurried only the pages that volumes list for it.

**Fix.** It also hurries the indexes and essentials of the uncovered pages, once the directory is in, unless most pages are uncovered. The same chart then waited for 23.

**Test.** `TestAnOpenedChartDoesNotWaitForTheWholeHistoryBecauseOneVolumeIsAway`.

## A patient in care has had no record for 14 days

**Cause.** The snapshot dropped such a chart, so that charts which nobody closes would not make it grow. A later change bounded the room of quiet charts directly. The rule of 14 days then only turned patients away from room that was free.

**Fix.** The rule is gone. It had also bounded the memory of making a snapshot, so a quiet chart's entries are now counted first, and read again if it is kept.

**Cost.** A site with old open charts fills the room for quiet ones: an eighth of the snapshot, or 4,096 records.

**Test.** `TestAPatientInCareWithNoRecentRecordIsServedFromTheSnapshot/for_months` fails without the fix. A test that required the rule now requires its opposite.

## The server dies before its first list of the charts in use

**Cause.** Volumes went out only with a snapshot, and that needs the list, which reads every chart. On a long history that takes minutes. Phones have no directory in that time if the last server was revoked, or the history was imported.

| Option | Why, or why not |
| --- | --- |
| Send volumes, and the snapshot at the next sync | Every ordinary snapshot would come a sync later |
| **Send volumes to a phone that has none, and keep it waiting for the snapshot** | Nothing changes for a phone that has a directory |

**Test.** In `TestAnOpenedChartComesFirstThoughTheServerDiedBeforeItsFirstList`, an opened chart waited for all 80 pages without the fix. It must wait for no more than half.

## What is left

A chart outside the snapshot waits for its own pages, and a long stay has many. No snapshot can say who is in care before the server has worked that out.
If the server dies before any phone has synced, nothing says which pages a chart is in, so any absent page could have its allergy.

A first list no longer reads every chart after a rebuild or an upgrade, since it [starts from a shortlist](../the-early-list.md). So phones lack a snapshot for long only after an import, or when its signer is revoked.

`TestALongStayComesEarlyThoughNoPhoneHasASnapshot` is expected to fail: the chart waits for all 80 pages.
