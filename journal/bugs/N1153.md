# N1153: a row's other name lost that row's maximum, and tablets were held to the syrup's

**Found by** an independent tester (a model). The fix of N719 caused both.

**How it showed.** With `paracetamol syrup: Pamol | 250 mg` and `paracetamol oral | 1 g`, a gram of Pamol drew no warning. With
`paracetamol tablets | 1 g` and `paracetamol syrup | 15 mg/kg`, a gram of tablets warned for every adult who was not weighed.

**Cause.** A dose's form was read only from its own words. And two forms with one route were taken as perhaps the same.

**Fix.** A row's other name says what its title does (`mannerGiven`), though the dose's own route comes first. The row of a dose's own
form displaces one of another form.

**Rejected.** Dropping every row of another form: capsules with no row of their own would have escaped the tablets' maximum.

**Test.** `TestAMaximumHoldsHoweverItsDrugIsWritten`.

**The first fix did harm,** as a second tester showed. It took a bolus to rule out an injection, so a child's bolus escaped the
injection's maximum by weight. And it gave "Sevredol injection" its oral row. Only forms with known routes now rule each other out,
and a dose's own form comes before its name's row.

A third tester then showed that "Perfalgan injection" escaped `paracetamol infusion: Perfalgan`. A row that the dose names now gives way
only to one of another form, unless its routes rule the dose out. Without that last part, a fourth tester showed, "Voltaren injection" was held to the tablets' maximum.
