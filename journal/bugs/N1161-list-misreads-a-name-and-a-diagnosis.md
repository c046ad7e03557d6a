# N1161: a list took a name for a death, and a diagnosis for a total

**Found by** an independent tester (a model). Both came from this release's fixes. **Fixed.**

**It showed** as a question whether "Doa Khalil" had left, and as the refusal of a row that began "Sub-total amputation".

**Cause.** Names are now searched for words of death, and more spellings of a total are known.

**Fix.** "Doa" at the start of a name is a name. "Total" before an amputation or an operation is no total.

**Tests.** `TestAListAsksAboutADeathInAnyColumnAndAboutAWordForAnAge` and `TestADiagnosisIsNotTakenForATotal`.

**Left.** "DOA KHALIL", in capitals, still gets its question.
