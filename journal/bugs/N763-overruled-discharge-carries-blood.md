# N763. An overruled discharge carries over blood

**Found by** the judge of clinical truth, once it weighed papers. In seed 30101102, a patient came back by a move that overruled their disputed discharge. The Summary gave the first stay's transfusion as this one's.

**Cause.** The alert that these may be two stays was raised only if a triage or an order carried over.

**Fix.** A transfusion or an operation counts too. So do fluids, which the first fix missed and seed 31009762 then showed.

**Test.** `an-overruled-discharge-carries-over-blood.json`.
