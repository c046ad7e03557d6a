# S4: a full review queue dropped an allergy without a word

**Found by** an independent tester (a model), on 0.8.0. A revoked phone came back with 950 photos and then an allergy. The server held 895 photos. Once those were accepted, the chart said "Nothing is missing", and had no allergy. It still did so after held records had been put in wrappers.

**Cause.** A write that did not fit in 256 MiB was noted nowhere. Accepted records went on counting, and a phone offers a held write only once in a term.

**Fix.** Only undecided records count, and pictures leave the last 32 MiB to other records. A write that does not fit is listed on the roster with its charts, so the standing counts it and the chart is marked, on any server. Once a decision makes room, the server opens a new term, in which phones offer such writes again.

**What failed.** Hanging up on the phone was not enough: within a term, it carries on after the last write that the server took.

**Test.** `TestAWriteThatAFullReviewTurnsAwayMarksItsChartAndComesOnceThereIsRoom`. It failed before.

**Cost.** The roster may list 2,048 more ids. Decided records stay on the disk, so the queue's files can pass 256 MiB, but only as an operator decides.
