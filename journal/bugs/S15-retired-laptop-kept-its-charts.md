# S15. A retired laptop kept its charts, and showed them at the next site

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**It showed** when a folder that `phone app` had used retired under `phone run`. It said that it had erased itself. At another site, its board had the first site's patient, and her allergy joined a stranger's chart.

**Cause.** Each program had its own list of what to erase, and only the app's had `charts/`.

**Fix.** `folder.ErasePhone` erases the charts and then the records, for both programs, and both forget the site's carers. `phone run` also erases the charts when the phone is revoked or made a holder, as the app does.
A store that is opened empty erases any charts beside it, which clears the folders that 0.8.0 left.

**Tests.** `TestErasingAPhoneLeavesNoCharts`, `TestChartsDoNotOutliveTheirEnrolment` and `TestPhoneRunErasesWhatTheAppHasLeftInItsFolder`.

**Cost.** None. A laptop that joined its next site under 0.8.0 cannot tell whose its charts are: stop the app, and delete `charts/`.
