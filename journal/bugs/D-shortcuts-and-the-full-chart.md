# D: where a shortcut and the full chart disagreed

- **Found by:** the seeded property tests on `clinictest.Draw`, when they were first run.
- **Tests:** `TestEveryShortcutFoldsAsTheFullChartDoes`, `TestTheRulesOfDeathStaysAndDosesHoldOnAnyChart`, and `agreement_test.go` in `export`, `api` and `app`.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 189 | The report had one patient in two beds | A disputed discharge kept its bed, though another stay had followed | Only the last stay's can |
| 191 | After a split, the list and the chart put an unplaced patient in different wards | The ward came from the first record, which a fold of a few kinds lacked | It comes from the first that every fold reads |
| 569 | A list kept a wristband that the chart had as withdrawn | A stop that went with its order in a split was taken to have stayed | A stop is not care |
| 1153 | A patient was in care, with no alert, and their last stay was over | A move outdated a backdated discharge without beginning a stay | It begins one. On one wristband, a move that knew nothing of the discharge is a dispute. |
| 1169 | CSV and the chart spelt one patient's key differently | The spelling came from the first record too | It comes from the chains' first records |
| 3606 | A list dropped a wristband whose record stood | A correction on another chart of the family was taken to strike it | Only the chart's own count |
| 8014 | A merged patient was in care, with no alert, and their last stay was over | A registration from paper hid a discharge that was dated after it | That is a dispute |

The last two came once the histories had corrections on the wrong chart, which changed what each seed draws.

- **By reading:** the server folded with the default drug classes, so its board would have lacked an `allergy` alert that the site's own table raises.
