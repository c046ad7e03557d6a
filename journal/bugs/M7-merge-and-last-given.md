# M7. A merge picks a bed, and an order reads as given

**Found by** an independent tester (a model). Two charts in beds 1 and 2 of one ward were merged with no word. A one-off order that was still due read "Last given".

**Cause.** The form and the fold compared only wards. "Last given" is the drug's last dose under any order, but beside a one-off it reads as that order's own.

**Fix.** The form lists the two beds, and the chart raises `place` and holds both until a move. A one-off says "Not given yet", and then when its drug was last given.

**Test.** `charts.test.js`.

**Cost.** A stored chart that was merged from two beds, with no move since, gains an alert.
