# N2404. The report after a raid miscounted

**Found by** a tester. No release has it. Only a one-line description was kept, so both halves were found again by playing raids on a mirror and on a blank machine.

| It showed as | Cause | Fix |
| --- | --- | --- |
| "Survivors were carrying 11 records", or 22, when 5 had been written with no server. | It counted every witnessed id. Authors also offer their last saved writes for spreading. | It counts the witnessed writes that are in the history, and had no stamp before the raid that this server knows of. |
| A survivor that was given up and then came was still listed as absent, and not as taken in. | The report went by the write-off, which only the operator undoes. | It goes by contact since the survivors were named, and says to undo the write-off. |

The status's count of phones that were "given up unheard" was suspected, and was right in all three raids: it left out a phone that had been revoked earlier, one that had been written off, and a survivor once that had come.

**Test.** `TestTheReportCountsWhatSurvivorsBroughtAndThoseThatCameLate`. Without the fix it gets 5 records for 2, and no survivor for two.
