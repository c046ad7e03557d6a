# N26: the app's chart of a patient who had left lacked another spelling's records

- **Found by:** an independent tester (a model).
- **How it showed:** `P-104` said that nothing was missing, and lacked an allergy that was written on `p104`.
- **Cause:** A phone asked for the spellings that it had met. The list names the others only of charts in use.
- **Fix:** The server sends the chart of each other spelling ahead of its answer. No message changed, so older apps gain too. A donation's other labels come the same way.
- **Test:** `TestAnOldChartHasTheRecordsOfEverySpelling`.
- **Cost:** Those charts are sent whole at each request. The server keeps an index of wristbands and donations in memory, which it makes at the first request.
