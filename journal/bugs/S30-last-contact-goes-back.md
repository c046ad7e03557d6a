# After a restart, a phone's last contact went backwards

**Found by** an independent tester (a model), on 0.8.0. **Fixed**, as to the times.

**How it showed.** A phone connected in a rebuild and was stopped. After a restart, the status, the list of unheard phones and the list of phones to find gave three times for its last contact, and one was from before the rebuild.

**Cause.** Only checkpoints kept contacts, and none is signed in a rebuild or with gaps. Where there was none, the list of unheard phones gave the server's start.

**Fix.** A server stores a phone's contact when it comes and when it goes. All three lists take the later of that and the checkpoint's, from one function.

The phone is still unheard after the restart, and rightly: it may have written since, or been with another server.

**Test.** `TestARestartKeepsTheLastContactOfAPhoneThatLeftInARebuild`.

**Cost.** Two small records on the server's disk for each connection. For a phone that was connected when the server died, the time is the later of its arrival and the last checkpoint.
