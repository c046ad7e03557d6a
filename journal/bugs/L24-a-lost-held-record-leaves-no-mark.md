# L24. A record that awaited review, and was lost, left no mark once its phone was written off

**Found by** the project's own records. **Fixed.**

**How it showed.** A revoked phone's dose was held for review, and the server died before any phone had a copy. The replacement marked the chart from the roster. Writing the phone off ended that mark, so the chart said that nothing was missing, and the dose was due again.

**Cause.** Nobody can accept or reject a record that the server lacks, so the write-off was made to end the mark. It ended the caution with it.

**Fix.** The roster already names the charts, so no new record is needed. After the write-off, each says when records awaited review that are now missing, and so do its forms. A dose that they could hide stays in doubt until a later one is recorded. A referral of the chart says that it may be incomplete.
If over 64 charts are lost, they are not named. Every chart that had begun by then has the sentence, and no form does.

**Tests.** `TestAChartKeepsACautionOnceWhatAwaitedReviewIsLost` and `TestLostRecordsOfTooManyChartsToNameCautionOnlyTheChartsOfTheirTime`, which failed before.

**Cost.** The caution stays for good, as a written-off gap's does, unless the record comes back. Each such chart adds about 40 bytes to the silences that an app is sent when they change. Rows of the board and of the blood list are not marked.
