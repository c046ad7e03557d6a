# The body coder

This is format 3. [Word families](word-families.md) were added to it later.

## The problem

A rebuild is bound by the channel, so its time is in proportion to the bytes in the pages. Bodies are six sevenths of
those. Three things pull against making them small:

- A page must stand alone. A shared dictionary would be one more thing to lose.
- With no limit on the channel, 1.2 million events must be decoded, hashed and stored in 5 s on two cores. That leaves
  about 3.5 µs an event for decoding.
- Real sites will not write what our generator writes.

## How it was measured

Sizes are bytes an event. The reference is `xz -6` of the whole file of event lines. Times are on one core of a 2.6 GHz
EPYC that other jobs were loading, and vary by a quarter from run to run; sizes are exact.

```sh
go test ./internal/format/codec -run NONE -bench . [-events FILE]
```

That gives sizes and times for the present coder and both zstd baselines. To avoid fitting the coder to one source there
were ten files. `drill` is 65,536 events of the drill's generator, and `synthea` is the outside FHIR data. The others came
from a throwaway second generator with different kinds and fields, whose notes were filled from:

| File | Notes |
| --- | --- |
| prose | 28,000 real English sentences, from comments in Go's source |
| zipf | 4,000 words drawn independently |
| templates | 150 sentences with slots |
| russian, cjk | translated messages of Debian programs; `escaped` is the Russian as `\u0431` |
| base64, noise | 60 random bytes in base64; 80 random printable characters |

## Four coders

Bodies only, in pages of 8,192, with essential and other bodies coded apart:

| File | `xz -6`, all fields | zstd | zstd by field | Word PPM | **Sorted words** | Decode µs, PPM | **Decode µs, sorted** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| drill | 37.7 | 46.1 | 39.1 | 23.0 | 23.3 | 18.9 | 5.3 |
| synthea | 52.5 | 59.0 | 61.1 | 27.8 | 27.8 | 4.8 | 4.4 |
| prose | 27.4 | 38.4 | 31.0 | 18.5 | 18.2 | 15.1 | 3.1 |
| zipf | 37.6 | 39.2 | 31.4 | 19.0 | 18.8 | 14.2 | 3.3 |
| templates | 23.6 | 26.7 | 20.5 | 8.9 | 9.3 | 7.1 | 2.3 |
| russian | 30.5 | 37.0 | 30.2 | 16.7 | 16.1 | 10.5 | 3.7 |
| cjk | 31.7 | 35.8 | 28.7 | 16.7 | 17.3 | 12.1 | 2.8 |
| escaped | 33.2 | 60.9 | 53.4 | 17.5 | 17.1 | 11.9 | 4.4 |
| base64 | 84.0 | 78.4 | 72.7 | 68.2 | 68.3 | 7.5 | 4.4 |
| noise | 90.2 | 85.7 | 79.6 | 83.0 | 84.4 | 91.8 | 0.8 |

**zstd** (commit e49efc9, and `baseline_test.go`) is larger than the reference on every file with real text in it, before
the index is added. Splitting by field saves about a fifth, but nothing on FHIR.

The other two split each body into a shape and values, list the values that repeat, type the numbers, times and ids, and
cut the remaining text into words. They differ in how they code the words.

**Word PPM** (commit 00e74ae) predicts each word from the three before it. It was my first choice, on an estimate of 60 ns
a word. The drill's 23 tokens an event took about 450 ns each. The profile showed why: a third went on cache misses in the table of
contexts, and as much on scanning and excluding lists of successors. Dropping to two words of context, or capping the
lists at 16, barely changed the time.

**Sorted words**, the coder in use, puts all of a page's words through a Burrows–Wheeler transform. Each word's
successors then come together, so only one list is alive at a time, there is no table to miss in, and a successor is
excluded once for the whole group. It is at worst about 4% larger than PPM, and three to five times as quick on most text.

## What mattered in the sorted coder

These were measured on an earlier version of the drill's generator (36.1 bytes under xz), so they do not add up to the table.

| Change | Effect | Kept |
| --- | --- | --- |
| Code the commonest words' groups first | 3 to 5% off the rows of drill, prose, zipf and templates | yes |
| List sentences that repeat, as phrases | prose 19.09 → 18.63; nothing elsewhere but synthea, 1% | yes |
| Give a common word more weight when it joins a group | zipf's rows 14.17 → 14.07 | yes |
| Logistic mixing of four estimates for each flag | drill's rows 14.77 → 14.68 | no |
| Tell a row how much context it shares with the one before, where that is known | 14.77 → 14.82 | no |
| Flag the last 2, 3 or 4 successors, not just the last | 14.46 → 14.37, 14.33, 14.29; no gain on prose | no |
| Spell new words from 1 or 3 letters of context, not 2 | +0.07 or −0.06 bytes | no |
| Undo the sort for 64 texts at once, and copy words in one move | following a text fell from about 1.9 µs an event to 0.6 | yes |

The first row was an accident. I reordered the groups to test the fifth idea, which did nothing, and the size fell anyway.
My explanation is that the decoder knows how many of each word remain, and common groups such as the full stop use up
the ends of texts and the capitalised words early, so that these stop costing every other draw.

Numbers are measured from whichever of six guesses the encoder finds best for that place. On the drill's vital signs it
picks the patient's previous reading by itself, and for the time of a dose the entry's own time. The decoder knows no JSON and no
field names, so the encoder can get cleverer without a new format.

## Page size

Index and bodies together, as a share of the reference:

| Entries | drill | prose | synthea | drill with 2,000 phones |
| --- | --- | --- | --- | --- |
| 4,096 | 0.80 | 0.91 | 0.66 | 0.94 |
| 8,192 | 0.72 | 0.80 | 0.62 | 0.81 |
| 16,384 | 0.67 | 0.70 | 0.60 | 0.72 |
| 32,768 | 0.63 | 0.59 | 0.58 | 0.65 |

I expected this to flatten by 8,192. It does not, because every page learns the vocabulary again. Larger pages are
no slower for each event. Prose is the weakest case: its sentences recur across the whole file, which xz sees and a page cannot.

Small runs gain little. Bodies of the drill take 40 bytes an event in runs of 400 (zstd: 58), and 91 in runs of 12 (zstd: 95),
at 10 and 28 µs an event to decode. Under 512 bytes they are stored as they are.

## What it costs

- **The decoding budget is missed on the drill's data**: index and bodies take 5 to 6 µs an event on the loaded machine,
  against 3.5. The other text files take 3 to 5. The profile is flat, and a profile-guided build changed nothing.
- Encoding takes 13 to 22 µs an event (30 for FHIR), once for each page.
- As WebAssembly under node, a page of 16,384 decodes at 11.5 µs an event, and a batch of 400 encodes in 43 ms. The package adds
  460 KB to the gzipped app, of which zstd is 290.
- Decoding allocates about 750 bytes an event, and encoding 3.5 KB.

## When the model is the wrong tool

Bodies over 64 KiB go to zstd, as does a page on which the model does not beat zstd by a sixteenth. Noise was the reason
for the margin: the model won by 4%, and took 20 µs an event to decode. Two guesses here were wrong:

- I ran zstd for comparison only when the model's ratio was poor. A test with long runs then had the model at 355 KB,
  a fine ratio, and zstd at 1 KB. Now both always run, above 4 KiB.
- zstd's default level left 2 MiB of base64 at full size, as it skips entropy coding when it finds no repeats. With that
  turned on it gives three quarters.

## Checks

The format was written down in `internal/format/codec/doc.go`, and a throwaway decoder in Python, following that page, decoded every modelled
test vector. The three fuzz targets ran for four minutes each (1.7 million, 1.0 million and 56,000 inputs) and found nothing.
