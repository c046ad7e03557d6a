# N2202. A record that one colleague held was "Only on this phone"

**Found by** a model, in 0.8.0.

**Cause.** The labels knew only whether a write was copied, which takes three phones in two wards.

**Fix.** With no server, one that any holder has vouched for is "On too few phones", on the chart, the receipt, the banner and More.

**Test.** `copies.test.js`.
