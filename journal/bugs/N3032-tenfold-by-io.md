# N3032: by IO, a tenfold dose passed

**Found by** an independent tester (a model).

**How it showed.** Adrenaline 1 mg IO for a child of 10 kg drew no question. A site's "5 mg IV" did not hold for 40 mg IO.

**Cause.** An amount with a route held for that route alone, so IO was left with the amount by mouth, or with none. SC missed IM's amount by weight
in the same way, and NG a site's oral maximum.

**Fix.** IV and IO, IM and SC, and oral and NG are pairs. A route with no limit of some kind has its pair's: in the formulary, in a site's maximums and
in its rows' titles. Doses by both count towards a daily maximum.

**Test.** `TestARouteWithNoLimitHasThoseOfTheRouteThatIsDosedLikeIt`.

**Cost.** A site that allows more by one route of a pair must give that route its own maximum.
