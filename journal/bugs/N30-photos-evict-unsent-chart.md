# N30: photos pushed out the chart of a patient with unsent writes

- **Found by:** an independent tester (a model).
- **How it showed:** With no server, a few photos later, a discharged patient's chart was empty, and the phone's own first photo was "not on this phone".
- **Cause:** That of D5: a full cache dropped what only the outbox could give back.
- **Fix:** Such a chart is kept. A picture may still go, and is then shown from the outbox. A write also ends any tidying that began before it.
- **Tests:** `TestPhotosLeaveRoomForAChartWithUnsentWrites`, `TestAWriteThatIsMadeWhileTheChartsAreTidiedStays`.
- **Cost:** None beyond D5's.
