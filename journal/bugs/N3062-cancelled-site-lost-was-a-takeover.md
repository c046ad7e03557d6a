# N3062: a cancelled `site-lost` counted as a takeover

**Found by** an independent tester (a model), before 0.9.0. Headquarters began on its mirror and cancelled. The live site fell to `caught-up`, and writing off three phones put a false caution on every chart.

**Cause.** The mirror opened a term as soon as it led, and that term reached the site.

**Fix.** A server opens no term while its door is shut. It opens one when the operator confirms the survivors.

**Test.** `TestAServerOpensNoTermBehindAShutDoorUntilItTakesOver`.

**Cost.** None that is known.
