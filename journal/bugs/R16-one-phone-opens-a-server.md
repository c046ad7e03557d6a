# R16: a revoked phone opened a stolen server

**Found by** a review of the project's records.

**Cause.** Every phone had the same unlock secret, which changed only with the kit.

**Fix.** A phone has one secret for each prefix of its 32-bit number. A disk has a box for each of the fewest prefixes that cover every number but the revoked ones. This is the complete subtree method of Naor, Naor and Lotspiech.
A revocation needs no word to any phone, so an absent shift, and a phone that is enrolled later elsewhere, still unlock the server. Revoked phones gain nothing by pooling their secrets.

| Option | Why it lost |
| --- | --- |
| A new secret at each revocation | An absent shift lacks it, so the old one must work meanwhile. |
| A box for each phone on the roster | A standby, or a server that was off, knows nothing of later phones. |
| Two phones' shares to unlock | A restart with one phone in reach would need the kit. |

Phones of 0.7.0 have only the shared secret. So barring starts with a record on the roster, once every shift has been upgraded. A standby has no roster: it takes the list from a leader of its own kit, and the site is warned until it has.
A revocation that is only held bars nobody, or a stolen server could make each restart need the kit.

**Tests.** `TestARevokedPhoneThatStaysOfflineUnlocksNoServer` was expected to fail, and now passes. The others in `e2e/barred_test.go` try a spare, a mirror, a standby, a replacement, a change of kit and an upgrade.

**What went wrong.** The first version took a phone of 0.7.0 for one with no keys, so a replacement during the upgrade kept its key on its disk. The test of the absent shift found that.

**Cost.** Each phone stores 1.1 KB more, and sends 1 KB more to unlock. An identity grows by up to 32 boxes for each revoked phone, so only the last 1,000 are barred. A backup from before the revocation still opens.

## The two other parts have no fix

- **PINs.** A phone must say whether a PIN is right with no server, and after a restart. So its files are all that the check needs, and a copy of them answers each of a million guesses as the phone would.
  A slower hash delays the nurse by the same factor. That does not excuse a holder, which signs nobody in.
- **A laptop's key.** A laptop that starts with no person and no server does the same for its thief as for its owner, since nothing that it can see differs. A passphrase needs a person at each restart, and a key from other devices makes care wait when none is in reach.

Both are stated in the table of thefts.
