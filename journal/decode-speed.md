# Decoding pages faster, in the same format

## The problem

With no limit on the channel, opening runs was 56% of the server's CPU in a Ridgeback rebuild. At ten times the size it was 70 s of 191,
and garbage collection another 16. Phones already hold pages in the released format, so the aim was to halve this without changing it.
**That was missed.** A page now takes about 0.86 of the time, and leaves under a third of the garbage.

## How it was measured

The machine's load was 16 to 90, and one page took anywhere from 2.9 to 6.2 µs an event, so separate runs could not be compared. A throwaway program
linked the released packages (5419887) beside the new ones, and called them in turn on pages taken from a drill's site. Repeats of a
ratio differ by about 0.03. The Cyrillic and Chinese pages are the drill's with letters or words replaced, so they test the bytes and not the languages.

| Work, best of many turns | Before, µs an event | After | Ratio |
| --- | --- | --- | --- |
| Open a Ridgeback page | 3.11 | 2.68 | 0.86 |
| … as WebAssembly, under node | 8.74 | 7.49 | 0.86 |
| … its index and essential bodies alone, not in a `Room` | 0.43 | 0.39 | 0.90 |
| Open a page of 2,000 phones | 3.01 | 2.73 | 0.91 |
| Open a page of Synthea | 2.41 | 2.25 | 0.93 |
| Open a page of Cyrillic; Chinese; base64 | 2.87; 3.32; 0.38 | 2.58; 2.71; 0.34 | 0.90; 0.82; 0.88 |
| Decode an outbox of 400 | 5.34 | 4.87 | 0.91 |
| Seal a witness of 400 | 1.28 | 1.18 | 0.93 |
| Seal a page | 11.4 | 11.1 | 0.97 |
| Encode an outbox of 400, as WebAssembly | 33.9 | 34.0 | 1.00 |
| Encode an index of 4; decode it | 2.95; 2.06 | 3.18; 2.35 | **1.08; 1.14** |

The last row is a loss of about 1 µs a call, beside a signature of 19. Opening a page in a `Room` allocates 220 bytes an event, where `Open` took 760.
The gzipped WebAssembly grew by 3 KB. On 3,000 sampled runs the encoder gave the same bytes as the released one, and the two decoders
agreed on 60,000 damaged copies of those and on 414,000 fuzzed inputs.

## Why half is out of reach

One event of a page is 116 binary decisions, 24 rows of the word sort, and 14.5 draws for those rows. Each needs the result of the one before. On this
machine a mispredicted branch costs about 9 ns, and a load that misses the second-level cache about 120. A good coder's decisions
are the ones that cannot be predicted, so a loop either mispredicts or does the work of both branches. The profile is flat: no function has a tenth of it.

## What was tried

| Change | A page's time | Kept |
| --- | --- | --- |
| Flags with a branch, trees walked in a loop with no calls, and the encoder's carry put off until bytes are written | 0.97 | yes |
| … and all texts unsorted before any body is written, with each urn in one array | 0.91 | yes |
| … and urns searched four ways at a time, with masks | 0.88 | yes |
| … and memory reused, exclusion by a mark, rare tokens ranked by counting | 0.84 | yes |
| The second row, with urns scanned 32 or 64 ways in place of 16 | 0.88 to 0.91 | no |
| The second row, with a profile-guided build | 0.92 | no |
| The fourth row, without reading 64 entries ahead | 0.85 | yes: reading ahead was removed |
| The fourth row, with a series' errors held as varints | 0.82 | no: inside the noise |

Three guesses were wrong.

- **That instructions were the cost.** Cutting the instructions in a tree's step by a quarter gave 3%.
- **That the entries were slow to reach.** Hashing an entry's entity was 5% of the profile, all of it waiting for memory. Texts were then followed 64
  at a time through 3 MB of rows, in among the bodies. Once that became a pass of its own the 5% fell to 1%, and reading entries ahead gained nothing.
- **That `min` has no branch.** The first search without branches was 10% slower than a plain scan. Written with masks, the same search was 3% quicker.

Keeping the encoder's memory between calls, with a table of its own for short words, made sealing a page at most 8% quicker.
It would have held the sort's arrays, 8 MB, for each core, and was dropped.

## A fault found on the way

Contexts with one hash share a tally. A field's context can be the hash of an entity's key, which a phone chooses, and that hash is not a cryptographic one.
Two fields with one tally would be given each other's symbols, and could index out of range. We did not make such keys; a test shares a context
directly. The decoder now refuses the stream, and the encoder falls back to another format.

## No new format

[Word families](word-families.md) later overturned this section.

A new format would have to save 5% of a rebuild's bytes to be worth a second decoder, and phones that cannot read it. This is where the bytes are:

| Bytes an event | Index | Spelling the words | Order of the words | Numbers | Shapes and listed values |
| --- | --- | --- | --- | --- | --- |
| A page | 3.6 | 2.2 | 14.1 | 4.1 | 0.9 |
| 400 events | | about 14 | about 22 | about 6 | |

Outboxes cost 43 bytes an event because each spells out its own words. They are 3 MB of the 38, so a coder that made them as small as pages would save 3%.
Better models of the order of words gave about 1% [before](body-coder.md#what-mattered-in-the-sorted-coder). These changes need no new format, and none was kept:

| Encoder | Drill pages | Outboxes | Synthea |
| --- | --- | --- | --- |
| As it is | 25.15 | 42.79 | 34.11 |
| No phrases | 25.14 | 42.79 | 34.42 |
| List a field if at most 40% of its values are distinct, not 70% | 25.13 | 42.80 | 34.42 |
| … at most 90% | 25.15 | 42.79 | 34.08 |
| A lone digit is a word | 25.09 | 43.18 | 34.12 |
| Cut long words after five letters | 25.26 | 43.47 | 34.16 |
| A word takes the comma or full stop after it | 25.43 | 43.36 | 34.12 |

Only larger pages pass 5%. The same 65,536 entries take 24.88 bytes each in pages of 16,384 and 23.39 in pages of 32,768, at [the price of a longer tail](rebuild-speed.md#page-size).
