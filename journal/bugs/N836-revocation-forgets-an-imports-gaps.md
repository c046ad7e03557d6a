# N836: revoking a server made an imported site forget its gaps

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** A partial rescue was imported on one shift, and the other shift's replacement revoked that server. The records were accepted from review. A chart that lacked its allergy then said that nothing was missing.

**Cause.** `applyVoid` dropped the four kinds of record that an import makes.

**Fix.** Wards, copied phones and flags stand: none gives a right. The import's extent is a held act that counts until it is dismissed, or the file is imported again. It is not listed once nothing is lacking. Held imports are folded apart from valid ones, so they can add gaps and never close them.

**Options.** To let it stand for good would let a thief put a doubt on every order that nobody could lift. To hold it and not count it, as other acts are, would leave the chart wrong until an operator looked, and the guide has the file deleted by then.

**Tests.** `server/voidimport_test.go`.

**Cost.** A site that no longer has the file keeps a held act beside its exception. The import of a server that a change of kit did not know is listed, and does not count.
