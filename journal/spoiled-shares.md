# Shares that fail their proofs

## The problem

A share's proof is one signature over a hash chain of all its symbols. It says that some symbol is wrong, and not which. In 0.4.0 such
a share was refused whole, and nothing on the phone ever looked at a proof. The simulator lost a write that way twice in 204,000 schedules.

| Seed | What happened |
| --- | --- |
| 20,100,276 | A forged share was cut down to its right symbols. The chain still took in the wrong ones, so the server refused it. The checker was then changed to excuse that. |
| 21,203,022 | A phone cut a share from 129 symbols to 33. A power cut undid the delete of the longer, and that one was forged. At its next start the phone deleted the sound one unread, "since the longer has all of the shorter". |

The second was first put down to the cut that followed, which wrote the forged symbols under the sound share's key. A log of each put and
delete showed that the sound one had gone a moment before, in `share.Open`.

## Options

| Option | Cost | Why not, or why |
| --- | --- | --- |
| A tag for each symbol in the proof | 4 bytes a symbol: by arithmetic, 0.3% of a usual page's other bodies and 1.4% of its essentials. A new format. | Not built. It does nothing for the shares that phones already have. |
| Locate wrong symbols from the spare ones, as an error-correcting code does | None on the air | Not built. It needs more spare symbols than wrong ones, and the cases that lose a write have almost none spare. |
| Never cut a share that fails its proof | A signature for each cut, in WebAssembly | Not built. The right symbols would still go unused, and the checker would merely stop counting them. |
| **Try the doubted shares, when the proved ones are too few** | At most 64 decodes. One takes 5.6 ms for a page of 410 KB, on a machine at a load of 80. | A block decodes only from right symbols, so the decode is the test. It needs no new format. |

The tries go from all the doubted shares, to all but one, to all but two. Each takes the same few first symbols of every share, since a cut
keeps those. That finds any choice of wholly right shares among six, and the right start of one that goes wrong later. Any tries that are left
take the start of one doubted share beside the others whole. Seven doubted shares leave none for that. It does not find every
way to take unequal starts of several. A rebuild, a review and a rescue share the code, in `share.Gathering`.

Once a page needs proofs, a phone is asked for its whole share. Before, it was asked only for the symbols that were lacking, which could be two.

## On the phone

- Of two lengths of a share it keeps the longest whose proof holds, and deletes none that it could not read.
- Its scrub holds a share to its proof and a run to its seal. Before, a forged copy counted as one of three for good. That showed as soon as the
  check that lost copies are made again lost its excuses: in 2 of the first 1,000 schedules.
- A share that fails is reported with those of other seals. So it stops counting, is sent again, is still offered in a rebuild, and goes once its
  page is safe without it. That took no new message. The mark is not stored, so after a restart the share counts until the scrub comes round.

## Found on the way

- By reading: if symbols that were waiting on the server's disk could not be read back, and all had proofs, they were dropped and never asked for again.
- A page that a revocation cuts in two gave none of its essentials unless its other bodies decoded too. An old story came to that when its timing moved.
