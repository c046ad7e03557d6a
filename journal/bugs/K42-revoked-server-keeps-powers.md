# K42. A stolen server keeps some powers after its revocation

**Found by** the project's own records. **Open.**

**It shows** when a phone carries a run that the thief sealed afresh, for positions that were valid, and is the first to reach a blank server. The history then has the forged body, though three phones have the true one.

**What the site says.** It is not `whole`: `except` names the checkpoint that the history does not match, and says that a key may have been stolen.

**Cause.** A revocation names positions, and not their content. A server keeps the first run that it gets.

**What a fix needs.** The revocation would name the seals that it allows, or the server would fetch a second version and choose by the checkpoint. A signed revocation cannot gain a field, and a checkpoint does not say which entry differs. Neither has been tried.

**No fix is possible** for its certificates, short of a new kit: a browser that has installed the site's authority asks nobody about revocations on a network with no internet. The app still refuses a server whose revocation it knows.

**Test.** `TestARevokedServerCannotSealOtherContentForValidPositions`, which is expected to fail.
