# Encrypted disks

**The problem.** A review (by a model) found a clinical note with `grep` on the disks of a server, a command-line phone and a browser. Field hospitals are looted.
The cure must not give anyone a new way to destroy records, make care wait, or need a person at a restart. [The manual](../docs/guide/thefts.md) has the result.

## Where to encrypt

| Option | For | Against |
| --- | --- | --- |
| The system's own disk encryption | No code | A password at each boot, or a TPM that goes with the machine |
| A stream cipher over each file of the log | Hides records' keys too, and adds no bytes | Nothing is authenticated. The log is cut back and rewritten after a failed sync, and folders get copied, so the keystream would be used twice. |
| **An AEAD for each value** (chosen) | The USB copy had it already. The log, its checksums and its repairs need no key, so a locked server replays it while it waits. | 42 bytes a record, and records' keys stay readable |

The options that lost were argued, and not built. A damaged value is decrypted without its tag, so that the parts which match a seal are still salvaged.
Cache files are read at any offset, so they use AES-GCM in blocks of 4 KiB, with no header that one bad sector could spoil.

Encrypted records have keys of their own, so an upgrade is only puts and deletes, and inherits the store's behaviour in a power cut. It runs in the background, since a long history would otherwise hold up the first start.

## How a server gets its key back

| Option | Why it lost |
| --- | --- |
| Each phone keeps the disk's key | A phone's disk alone would have it. |
| The disk has a box for each phone on the roster | Revoked phones could be dropped, which is better than what was built. But a standby has no roster, and an old server knows nothing of phones enrolled since, so not any phone could help. |
| Several phones together | A restart at night, with one phone awake, would need a person. |
| The secret goes on the roster | The roster is copied into files and between phones, and a revoked phone cannot erase part of it. |
| **Phones share one secret, and derive each server's wrapping key from it** (chosen) | Its weakness is that any one phone, kept offline, opens any stolen server. |

The disk key is the same on all of a site's servers. A key for each would add nothing, because whoever has opened one server can derive every wrapping key, and it would make one damaged file the end of a disk.

The server's signing key had to be locked too, since it opens handover files and private copies. So a locked server asks with a second key that can do nothing else.

The key leaves the disk at three phones, the number that makes a write safe, and returns only at none. With one threshold, revoking a stolen phone at a site of three would have put the key back.
After a mission's close it returns, on the day when the server is most likely to travel. The other choice was a server that nobody can restart, whose records die with the kit.

The secret changes [with the kit](changing-the-kit.md), which shuts out the phones that were revoked before.

## The browser

Chromium writes a WebCrypto key that cannot be exported into the same files as the records, and deleted rows linger there ([N33](bugs/N33-records-left-in-browser-files.md)).
A key in the origin's private file system could be overwritten, but could not be committed together with the records, so a power cut might lose a whole phone.
The wrapped key is instead padded to 70 kB. Chromium keeps a row of that size in a file of its own, inside the same transaction, and removes the file with the row. The test looks for the key's bytes in the profile.

A command-line phone uses no desktop key ring. Those are locked until somebody logs in, and a folder would no longer open on the machine where a rescue gathers them.

## Rescue files

Each file carries its phone's Shamir share, so the files that a rescue gathers anyway open each other, and there is no new step. A fixed quorum of three would have ended the rescue of a site of three that has lost one, so small sites use two.

## Cost

`ridgeback-wifi`, seed 5201, three runs each in turn on an idle 32-core machine, with and without all of this. Each build prepared its own site.

| | Without | With |
| --- | --- | --- |
| Settled, s | 25.9, 26.2, 26.7 | 26.6, 26.8, 27.3 |
| Server's CPU, s | 19.4, 21.0, 21.8 | 20.1, 21.4, 22.4 |
| Server's peak memory, MiB | 280, 306, 350 | 311, 311, 317 |

The median is 2.2% slower, against a target of 2%. The ranges overlap, so three runs cannot tell the true cost from the target.
In one profile on a busy machine, the encrypting layers took about 0.5 of the server's 25.9 CPU-seconds, with the file reads and writes beneath them.

From `kill -9` to the first stamp, at a small site of three phones on a busy machine, the median of seven was 0.48 s without and 0.50 s with, and the worst 0.52 s for both. Both mostly waited for a phone to dial again.
A locked server cannot read its ledger during that wait, so a phone now makes its first two redials sooner. That alone took the median of fourteen from 0.52 s to 0.24, and the worst from 0.59 to 0.29.

## What went wrong

- The first upgrade used the store's ordinary purge, which waits for the next put. After a power cut at one point it reported success with readable records left. The test on the releases' folders found that.
- An old server that came back at a new address stayed locked, because it asked only other servers' addresses, and its replacement had taken its own.
- A phone that probes a silent link ignored `AskKey`, and so was slow to notice a restart.
- A revoked hub kept what it had carried in its files until the next purge, up to twelve hours later. The test of thefts found that.
- The 42 bytes had to be added to the allowance for a share, or a phone shed too little when its budget was cut.
- An independent tester (a model) upgraded one shift, and restarted the server on the next. No phone there had the secret, so the restart needed the kit. The key now stays on the disk while an upgrade is under way. Always waiting for every phone would be simpler, but one lost phone would then leave every replacement readable.
