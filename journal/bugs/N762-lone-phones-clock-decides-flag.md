# N762. A lone phone's wrong clock decides a flag

**Found by** the judge of clinical truth, once it weighed flags. In seed 30109035, a phone with no server or hub was set back 26 hours. Its SpO₂ of 80 was dated by its stamp, six hours late, and so replaced a newer reading with no alert. An old normal reading could have hidden a new flag in the same way.

**Cause.** `TimeInDoubt` trusted the stamp of any record without the flag `NoServer`. But a phone sets that flag only while it is in touch with a hub. The fold's tests set it by hand, and so hid this.

**Fix.** A phone's own word that its clock is in doubt is enough. The first try took only a clock that went back, and so missed a fast one.

**Tests.** `TestALonePhonesWrongClockHidesNoFlag`, and `a-lone-phones-set-back-clock-decides-a-flag.json`.

**The flag's other readers.** Thirty pairs of records were played on real apps, one from a lone phone and one from a colleague 2 or 20 minutes later, with and without the flag set for lone phones.
The name, place, stays, orders and alerts were the same, but for the order in which a dispute lists its two sides. So the flag was left as it is, and its comment corrected.
By reading, one wording still differs: a dose that a lone phone missed in an outage is headed "Arrived late", and not "A colleague acted without seeing this". Guessing that from what its author had seen misnamed a record in a dead server's tail, and was not kept.
