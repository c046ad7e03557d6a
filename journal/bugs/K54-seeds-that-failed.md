# K54. Seeds that failed

**Found by** the project's own records. **Open in part.**

| Entry | State |
| --- | --- |
| K54 | The four failing seeds are mended, and the rate has left the promises. The simulator now draws more, and 53,500 schedules on the way found four more faults, which are mended. No run of 100,000 has been made on one commit. |
