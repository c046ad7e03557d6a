# N570. A few ward stories get a wrong answer that is not marked

**Found by** [the judge of clinical truth](../clinical-truth.md): 28 of 100,000 stories, in 3 of which a patient in care is shown as having left (seeds 3021716, 3030769 and 3058977). **Open.**

**It shows** when several things go wrong for one patient. Of the stories that were shrunk:

- A phone's clock jumps while it has no server, and no record shows that. If it is slow, its triage of a patient who came back unregistered is put before their discharge, and the patient is on no board.
  Its discharge can be put before a late registration, and the patient stays on one.
- A return is not registered, or has a new wristband, and a discharge is typed late or by mistake. Stays are then miscounted, or staff answer "Last stay's paperwork" for an order of the new stay, which lapses.
- A dose that names no order does not start an infusion, if a slow clock dates it before the order, or the last stay's order of that drug is still open.

**Not tried.** Putting every triage that a discharge's author had not seen under To sort would end the worst case, and would bring many patients back onto boards after every outage.
The better fix is for a running phone to notice that its clock has jumped, and to say so in its records.

**Test.** `TestStoriesThatStillFail`, expected to fail.
