# N385. A list brought in a patient whose date of death was "TBC"

**Found by** an independent tester (a model). N381's fix had caused it.

**Cause.** Words such as "pending" were taken to mean that a patient is still here under every heading but "Cause of death".

**Fix.** They mean that under no heading of death. The tester's three older cases are refused too: "Place of death: on ward", a numbered status such as "2 - Died", and "Transferred - Mercy Hospital".

**Test.** `TestADeathWithDetailsToComeOrANumberedStatusIsNotBroughtIn`. **Cost.** None known.

**What that caused, since fixed.** "3 - Referred to surgeon" and "Transferred - in" were refused. The next tester found it, and "2 Died" too.

A death under a code, such as "D - Died", is [N395](N395-list-brings-in-a-death-under-a-code.md).
