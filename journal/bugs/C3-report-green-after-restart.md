# C3: a restart turned "not proved" into "all that the server had saved is here"

- **Found by:** an independent tester (a model).
- **How it showed:** With records written off and the replacement restarted, `status` said `matches` and the report was green.
- **Cause:** The status spoke of the newest checkpoint from before the start, which by then was the replacement's own.
- **Fix:** A checkpoint of the server's own key tells only if the one before it matches and it leaves nothing out. A server keeps an unmatched one of its own key when it replaces that. `left_out` counts what a checkpoint omits as written off, so that the next server's report is not green either.
- **Test:** `core/server/afterloss_test.go`, and `web/test/losses.test.js`, which follows the card to its end.
- **Wrong guess:** Giving the worst verdict of all. One old loss would then have hidden the proof of every later rebuild.
- **Cost:** None.
