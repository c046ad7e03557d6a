# R16: any one phone opens a stolen server, and gives up PINs (open)

**Found by** a review of the project's records. No fix has been built. Each was argued against the rule that none may need a person at a restart, or make care wait.

| Part | Option | What stands in its way |
| --- | --- | --- |
| A revoked phone unlocks a server | A new secret at each revocation | An absent shift and the standby lack it. Either they cannot unlock the server, or the old secret works meanwhile. A change of kit already does this, with that wait; see [locks](../locks-and-dealing.md). |
| | Two phones' shares to unlock | A restart with one phone in reach would need the kit. |
| A holder has the PINs' hashes | Leave them out of its roster | The roster is a signed log, and a holder alone must be able to bring it all back. They would have to be encrypted, under a key that changes with each change of role. Any carer's phone would still have them. |
| A laptop's key is in its folder | A passphrase | It needs a person at each restart. |

**Test.** `TestARevokedPhoneThatStaysOfflineUnlocksNoServer`, which is expected to fail.
