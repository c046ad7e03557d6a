# K24. Brand names are not matched, and some `place` alerts are needless

**Found by** the project's own records. **Open.** No fix was tried.

**Brand names.** After a dose of Panadol, an order for paracetamol has no last dose, and is still due. `TestADoseUnderABrandNameIsItsDrugsLastDose` shows it, and is expected to fail.
The table of classes cannot serve: it would make fentanyl the last dose of morphine. A fix needs a table of names for one drug, which a clinician has reviewed, since one brand can be different drugs in two countries.

**A discharge that cannot say that it saw a move.** The app's writes name the records that its chart showed, of any kind and with no page held: see `TestAWriteWithNoServerSettlesWhatItsChartShowed`.
By reading, a command-line phone that has only a page's essentials does not hold the move, so its discharge is still disputed until one more write settles it. The drill's count of alerts was not taken again.

**One bag under two whole codes** is still two bags, because the parts of a divided unit differ in just that way. The app asks before the second receipt.
