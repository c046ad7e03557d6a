# N4570. The judge of doses wanted an order that was never saved

**Found by** that judge's soak: seeds 940000626, 1040000074 and 1040000502, about one story in 500. It is a fault of the test.

**How it showed.** Once all was well, a patient had no order, and the judge wanted one to be due.

**Cause.** The API struck the order and sent it again, and the server was destroyed before phones had the new one. The product had never called that write saved. A real caller would send it again, and the story's did not.

**Fix.** The story keeps each such write until the server calls it saved, and sends it again under its key if a new server lacks it. The judge's demands are unchanged, so the loss of a saved order still fails.

**Test.** Those seeds of `TestNoGivenDoseIsPlainlyDue`. The soak's other failure, 940000004, was [N4207](N4207-chart-with-no-order-is-called-complete.md).
