# T2: a given dose is due after an outage of the network alone

Fixed. An independent tester (a model) found it.

**How it showed.** The server's cable was out for 70 s. A dose was recorded on a phone that then went off. With the cable back, the app and the API said Due.

**Cause.** Only a new term made phones unheard, and being cut off opens none.

**Fix.** The roll call takes links that are lost together for an outage, and then doubts every phone until it is heard again. See [silent phones](../silent-phones.md).

**Test.** `TestAfterAnOutageOfTheNetworkAloneEvenAPocketedPhoneMustBeHeard`. It fails on 0.7.0.

**Cost.** As after a restart: while any phone is off, staff are asked once about each order that was due about then.
