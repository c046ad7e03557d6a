# N3035: a pH of 7.050 raised no alert

**Found by** an independent tester (a model).

**How it showed.** The form said that it could not check 7.050, and the ward was not told. 7.05 alerted.

**Cause.** Three decimals can be thousands, so the number was refused, and a refused number is not judged.

**Fix.** Both readings are judged, and the form asks only if they differ. For a test with two limits, a reading over a hundred times the upper one is left out, so 7.400 draws no question. A test that is typed by name under "Another test" is stored under its own name, so Trends has one row for it, and marks it.

**Test.** `order sets, critical limits and the bar of buttons`, in the browser.

**Cost.** None.
