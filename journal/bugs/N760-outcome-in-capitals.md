# N760. An outcome in capitals is another outcome

**Found by** the judge of clinical truth, on its first run in capitals. A discharge to `HOME` kept that word in the API and the patients' export. It disputed one to `home`, and `TRANSFERRED` got a discharge's summary.

**Cause.** Only a death was read whatever its case.

**Fix.** `OutcomeOf` reads the other three too, and all that compare outcomes use it.

**Test.** `TestEveryAnswerIsRightOrVisiblyInDoubt`, whose stories are now played in capitals too.
