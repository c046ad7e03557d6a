# S5: an accepted dose that died with the server was plainly due again

**Found by** an independent tester (a model), on 0.8.0. The server died just after `review accept`. Its replacement lacked the dose, said "Nothing is missing", and showed the order as due.

**Cause.** The acceptance reached the phones before the record did, and an accepted id no longer marked its chart. Wrappers hid this from the tester's script, since the replacement usually has the dose's wrapper. It remained for a record that has none yet, or is beyond their bounds.

**Fix.** An accepted record marks its chart until the server has its stamp. An acceptance names the charts itself, if the roster had not yet listed them.

**Test.** `TestAChartStaysMarkedIfAnAcceptanceOutlivesItsRecord`. It failed before.

**Cost.** In a rebuild, the chart of an accepted record is marked until that record's index has come.
