# N95. Once `identity` was acknowledged, one person's discharge took the other off every board

**Found by** an independent tester (a model).

**Cause.** N41's fix kept such a chart in care until the alert was acknowledged, and took an acknowledgement from before the discharge for that.

**Fix.** A discharge makes it another alert, which names the discharge and says what acknowledging it does.

**What failed first.** Opening the same alert again, unless its acknowledgement had seen the discharge. A second tester showed that the card then read as before, and that the app's
acknowledgement did nothing while the discharge had not been drawn on the chart.

**Test.** `TestADischargeFromASharedWristbandMustBeLookedAtAgain`.

**Cost.** A stored chart of this kind is back on a board, until its alert is acknowledged.
