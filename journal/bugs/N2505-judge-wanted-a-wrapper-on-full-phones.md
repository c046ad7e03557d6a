# N2505. The judge wanted a wrapper on full phones

**Found by** a soak, in seed 9200160. It said `lost`, and was the judge's fault.

**Cause.** A revoked server had wrapped records that awaited review. Its replacement took those out and held them, and would have stamped the wrappers again, but the phones were full. Package `review` says that nothing is wrapped then, and the phones keep the void runs meanwhile. The judge demanded the wrappers themselves.

**Change.** While the server says that the phones are full, the judge demands a void wrapper's record, in review or in the history, in place of the wrapper. At any other time, or if a wrapper lacks a piece, it demands what it did.

**Test.** The story `void-wrapper-on-full-phones`, whose author is lost, so that only the wrapper has the record. The old judge fails it. The new one fails it if `holdStray` does not hold the record.
