# Y3. A spare that took over refused every chart until all history was decoded

**Found by** an independent tester (a model). **Fixed.**

**It showed** as a wait of 4 to 5 s at a million events, and 44 s at 17 million, even for a patient who had just come.

**Cause.** A spare stores pages and decodes none. A server asked phones for the directory only of pages that it did not have, taking a stored page to be as good as decoded.
With no directory, any undecoded page might belong to any chart. Opening a chart hurried its pages only while something was being fetched.

**Fix.** A server that starts with a volume's worth of pages to decode takes the directory and the snapshot, as in a rebuild. An opened chart's pages are decoded first. That also covers a server that has lost `shelf/`.

**Not chosen.** Having a spare decode as it copies. That would not help with a lost `shelf/`, and takes five times the disk.

**Test.** `TestAServerThatHasDecodedNothingGivesAChartInUseBeforeTheHistory`.

**Cost.** The directory crosses the air once at such a start. With no phone in reach, charts still wait for the decoding.
