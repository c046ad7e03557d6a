# N4360. A reason covered an overdose of any size, and a second referral went unrecorded

**Found by** an independent tester (a model), who tried the fixes of [N4200](N4200-overdose-that-passed-no-form.md) and N3852.

**How it showed.** Gentamicin was ordered a fifth over its maximum, with a reason, at a weight of 60 kg. The weight was corrected to 6. The order was now twelve times over, and had no hazard. Nor had a dose that came by the API 8 hours after its order was stopped.
And after `evacuate --to Harbour`, `refer --to "Eye hospital"` left Harbour as the chart's only referral.

**Cause.** A reason was matched by its sort alone, and only an order's first danger was weighed. A referral stood for any later one until there was more care.

**Fix.** A reason's cause has its maximum and its amount. It covers as many times over, and 15% more. Each of an order's dangers needs one, and none covers a dose well after a stop. A server's own note of a referral stands only for the same place.

**Tests.** `TestAReasonCoversNoFarGreaterExcessNorADoseAfterAStop` and `TestASecondFileToAnotherHospitalIsRecorded`. Each case failed first.

**Cost.** An open order with a reason has a hazard once the patient is found over 15% lighter.
