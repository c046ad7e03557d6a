# Q18. The outsider's script refused sound archives after a change of kit

**Found by** an independent tester (a model).

**It showed** as "the checkpoint has been altered".

**Cause.** The script checked a certificate against the site's first key alone.

**Fix.** It follows the lineage, and checks each link.

**Test.** `TestTheOutsidersScriptPassesAnArchiveAfterAChangeOfKit`.

**Cost.** Two more signatures to check for each change.
