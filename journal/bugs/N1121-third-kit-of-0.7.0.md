# N1121: a third kit of 0.7.0 has the second's certificate

**Found by** an independent tester (a model). **A limit of promise 7, with a warning and a remedy.** A site had replaced its stolen second kit under 0.7.0. It upgraded, and replaced the certificate as the guide said. Its clients still trusted the stolen kit's server, and nothing said so.

**Cause.** R7's fix left such kits on the inherited authority on purpose, and the guide overlooked them.

**What was done.** The status and the page on upgrading say to change the kit once more, which gives it an authority of its own.

**Not built.** An upgraded server could derive the new authority from its keys. But a locked standby or spare of 0.7.0 cannot until a phone unlocks it, and a browser with only the new certificate could not reach it to do so. That could stop a takeover.

**Tests.** `TestAThirdKitOfRelease070KeepsTheSecondsAuthorityAndItsSuccessorDoesNot` has the warning's condition and the remedy. No fix on the server could end the trust of a browser that has the old certificate, so each browser needs a new one either way.
