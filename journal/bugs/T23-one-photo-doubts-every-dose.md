# T23: one photo puts every dose in doubt

Fixed. An independent tester (a model) found it.

**How it showed.** Another ward saved a picture as the server died. Every dose said Ask if given for the whole outage.

**Cause.** Any saved write that was too large to post counted as a record that apps had missed.

**Fix.** A large write counts only if it is a record of care. Narrowing by ward would have hidden another ward's dose.

**Test.** `TestAPictureThatWasSavedAsTheServerDiedCastsNoDoubt`. It fails on 0.7.0.

**Cost.** A large write that has left memory is read once more when it is saved.
