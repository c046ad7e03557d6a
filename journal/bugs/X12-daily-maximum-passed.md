# X12: an order's daily maximum was passed with no warning

An independent tester (a model) found it on 0.7.0. An extra dose, another route or a second order did it, though the chart then counted that dose.

**Cause.** The form took the maximum only from the dose's own order.

**Fix.** It takes the maximum of every current order that will count the dose. The form and the chart count doses with one function, `dosesOf`.

**Test.** `TestAnOrdersDailyMaximumHoldsForEveryDoseOfItsDrug`.
