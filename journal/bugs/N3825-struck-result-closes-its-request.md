# N3825: a referral back closed a request whose result was struck

**Found by** an independent tester (a model). The fix for N3031 brought it in.

**How it showed.** A crossmatch was answered, the patient was referred, and the result was struck. When the patient was referred back, the request left the first site's worklist, with no result and no alert.

**Cause.** A site keeps the line that closes an answered request, and passes it on even after its result is withdrawn. The receiver closed the request without asking whether that result still counted. So a second file to a third site closed it there too. And a site that struck its copy of a result kept the request closed.

**Fix.** A line closes nothing if its record is withdrawn, in the file or on the chart, or has been moved to another patient. An answer whose result is struck here is not taken in, and one that is here already stops counting when its result is struck.

**Test.** `TestARequestWhoseResultIsStruckStaysOpen`, in fifteen orders of steps between three sites.

**Cost.** A chart with such an answer has its results gone through once more in each fold. Where two sites disagree about a result, the one that has the request open keeps it open.
