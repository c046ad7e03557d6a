# N953. A referral goes on the wrong chart after the sender mends a mix-up

**Found by** an independent tester (a model). The first and third were regressions from the fixes of section W.

| At the sender | At the receiver | Cause | Fix |
| --- | --- | --- | --- |
| Two people are merged, referred and parted. | One takes over the other's chart. | The chart was taken to be that of whoever arrived first. | The cover names the registration of the wristband that was referred. |
| A referred patient is split off to a new wristband. | A second chart, without her allergy. | The file lacked her old wristband. | It has it. |
| A registration is struck, and its wristband given to another. | Her chart becomes his. | That looked like W10's retyped registration. | With no standing registration in common, details that are plainly another person's keep the charts apart (`identity.Strangers`). |

[One comparison](../whose-chart-a-referral-is.md) has since replaced these three fixes.

Keeping them apart on any difference was rejected: a misspelt name or a wrong age is why registrations are retyped.

The tester also found two smaller faults. A stop that was dated ahead raised an alert on the order that already ended by it. And the receiver's balance had the sender's fluids without its transfusions or blood loss, which was 2,500 ml in the tester's case.

**Tests.** `referral/persons_test.go`.

**Cost.** A registration that is struck and retyped under a wholly different name gets a second chart, with a task on the first that names it. A file names the wristband that its patient was split from. Files of 0.7.0 still bring no transfusion or blood loss into a balance.
