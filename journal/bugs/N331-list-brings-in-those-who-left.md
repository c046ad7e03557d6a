# N331. A list brought in the dead and the discharged

**Found by** an independent tester (a model).

**It showed** under "Died (Y/N)", "Discharged on" and "Date de sortie", and with a status of "Left AMA" or "DOA". Under "Date d'admission", patients arrived on the day of the import.

**Cause.** Only whole headings were known, and any other column passed as a note.

**Fix.** Once the table is found, headings are read by their words, less those that say how to answer. Under a heading that only speaks of leaving, a yes or a date refuses the row, unless the heading is of a plan, a symptom or a relative. `left.go` knows more ways of saying it under Status.

**Not chosen.** Using these words to find the headings, since a patient's row would then pass for them (N38).

**Test.** `TestThoseWhoHaveLeftAreKnownUnderAnyUsualHeading` in `service/patientlist`.

**Cost.** "Transferred to ICU" under Status is refused, as it may be another hospital's. More lists need `--dates`. A heading in words that are not known is still a note, and is named as one.
