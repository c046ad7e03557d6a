# N242. Two starts in a row with read errors can mark a phone as copied

**Found by** an independent tester (a model), in two runs of three. **Open.** No fix has been tried, and there is no test.

**Likely cause.** Each such start numbers its writes a random distance on, so the later can have the lower numbers. A sound start then links to the highest number, and not to the last start that wrote.

**What it costs.** Needless alerts between that phone's own writes. Nothing is lost.
