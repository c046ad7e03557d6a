# C1: "Nothing is missing" without an allergy that was typed under another spelling

- **Found by:** two independent testers (models).
- **How it showed:** With an allergy under `p104` lost, the chart of `P-104` said `whole` at a site with gaps. A transfused bag read `in_stock` the same way.
- **Cause:** The counts on a key's entries cleared every lost position between two of them, though they speak for that key alone. A spelling with no surviving entry was never asked.
- **Fix:** For patients and units only the directory and the signed counts clear a position, since they go by the key as it is compared.
- **Also:** A chart took the list of spellings before it read its records, so one that came in between was vouched for and not read. The fold now starts again.
- **Test:** `TestAChartsOwnCountsDoNotClearItsOtherSpellings`, `TestAChartHasASpellingThatCameWhileItWasBeingRead`. A third of the simulator's sites now have a second spelling, and each claim is judged over both.
- **Cost:** While any position has no index and no count, every patient's and unit's chart is `partial`, and a plain read of it gets 503 until the gap is filled or written off. Before, a chart with a record on each side of the gap was served.
