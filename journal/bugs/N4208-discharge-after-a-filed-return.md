# N4208: a patient who had left stayed on the board, with no mark

**Found by** the judge of clinical truth: seed 920008289. The code before this round's changes has it too.

**How it showed.** A patient came back with only a triage, and was transferred, while their first discharge was still on paper. That was typed later, and staff filed the triage as a new stay. The new stay stayed open, and the first took the transfer as its outcome.

**Cause.** The transfer names the first stay, which was the only one when it was written. A second discharge was raised only if its stay was unconfirmed, and the filing had ended that.

**Fix.** One that follows the filed return is raised, unless its author knew of both the first discharge and that return. The patient stays on the board with that alert, since a nurse who had not heard of the return leaves much the same records.

**Test.** `a-discharge-after-a-filed-return-is-raised.json`, in `TestStoriesThatOnceFailed`.

**Cost.** Staff must discharge the patient again, and correct the first stay's outcome.
