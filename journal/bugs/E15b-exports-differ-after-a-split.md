# E15b: after a split, exports differed from the chart in three more ways

- **Found by:** an independent tester (a model) for the spelling, and a comparison with the full chart for the rest.
- **How it showed:** In 21,000 drawn stories, compared with the full chart: the list of patients had a wristband whose order and stop had been moved; CSV had a split struck that the other side had restored; and CSV's `patient` had another spelling than the chart's.
- **Cause:** A fold of only some kinds cannot tell whose the other records are, nor which is a patient's first once a split has taken the chain's first. CSV also judged a split by one side's corrections.
- **Fix:** The list folds a family of several patients with every kind. A merge or a split is struck as the family has it. An unregistered wristband is spelt as it was first written, wherever that record is now.
- **Test:** `csv_split_test.go` and `patients_chart_test.go` in `service/export`.
- **Cost:** Such a family is read twice for the list. An unregistered wristband that was written in two ways, and then split, may be shown in the other.
