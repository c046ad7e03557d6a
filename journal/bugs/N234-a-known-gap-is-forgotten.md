# N234. A known gap was forgotten at the next restart or rebuild

**Found by** an independent tester (a model). 0.5.0 has it too.

**It showed** when a rebuild lacked whole terms, and the last phone with shares of them then left. The next server said `whole` with nothing missing,
and a chart that lacked its allergy said "Nothing is missing from this chart".

**Cause.** That a term's lost end had existed rested on the reports of connected phones. It was stored nowhere.

**Fix.** After a rebuild, the server puts on the roster how far each such term came. Every server takes that into what it knows to exist, and so it does with write-offs, which mends those of earlier releases.

`phone export` had the same fault, and now lists those gaps too. Only a tester's script shows that.

**Test.** `TestAGapOutlivesTheLastPhoneThatKnewOfIt`.

**Cost.** One small record after such a rebuild. A gap that a faulty phone has made up now stays until it is written off, where a restart without that phone had ended it.
