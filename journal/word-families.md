# Word families: a second format for bodies

## The problem

A rebuild is bound by the bytes on the air, and most of those are pages. An [earlier look](decode-speed.md#no-new-format) found nothing worth a
new format, as better models of the order of words gave about 1%. It had not asked what the text's entropy was. The drill's generator can
be made to add up the bits of its own choices, and that showed a large gap:

| Bytes an event, pages of 16,384 | The generator's own | Format 3 | Format 4 |
| --- | --- | --- | --- |
| Words: their order and spelling | about 9.4 | 16.3 | 12.6 |
| Numbers | about 3.6 (a third of it worked out by hand) | 4.1 | 3.9 |
| Shapes and listed values | | 0.9 | 0.9 |
| Index | about 3.6, worked out by hand | 3.6 | 3.6 |

The format 3 column is from that earlier entry, on other pages. The gap was not in the model of order, but in what counted as a word. `Dressing`,
`dress` and `dresisng` were three strangers to `dressing`. Each was spelt out, was a surprise where it came, and knew nothing of what follows.

## The change

Rows are sorted and coded as if each word were the **head** of its family. Each row's real spelling is coded afterwards, and a new spelling is a list of
edits: keep, drop, stop, change case, swap, replace, insert. A text also gets a space before it, so that its first word is like any other.

The decoder knows no language, and the encoder finds families afresh in each run. It takes words from the commonest down. A word joins commoner
lookalikes if they predict its neighbours well enough to pay for the edits, and each occurrence picks its own head: `pat` can be `patient` in one
place and `patent` in another. The estimate leaves the occurrence itself out, or every rare word would vouch for itself.

## What it gains, and where it does not

Bodies only, in bytes an event. The last six files are from a throwaway second generator, with notes filled as in [body-coder.md](body-coder.md#how-it-was-measured).
They are new files, so their sizes differ from that entry's.

| File | Pages, format 3 | Format 4 | | Runs of 400, format 3 | Format 4 | |
| --- | --- | --- | --- | --- | --- | --- |
| drill | 21.56 | 17.43 | **−19%** | 38.52 | 33.13 | **−14%** |
| synthea | 25.92 | 25.88 | −0.2% | 47.70 | 47.63 | −0.1% |
| prose | 13.80 | 13.64 | −1.2% | 21.68 | 21.44 | −1.1% |
| russian | 10.33 | 10.04 | −2.8% | 18.89 | 18.44 | −2.4% |
| french | 9.81 | 9.62 | −1.9% | 17.41 | 17.07 | −2.0% |
| cjk | 10.07 | 10.03 | −0.4% | 23.84 | 23.79 | −0.2% |
| zipf | 10.44 | 10.22 | −2.1% | 16.96 | 16.23 | −4.3% |
| templates | 4.07 | 4.03 | −1.0% | 14.22 | 13.77 | −3.2% |

With its index a drill's page falls from 25.2 to 21.0, or 16%. **That gain belongs to hurried typing.** The drill's generator departs from a third of its
longer words, and its slips are of the kinds that the edits describe. We had no real clinical notes to try. On text that has been proofread, expect 1 to 3%, and on FHIR nothing:
25 of Synthea's 26 bytes are ids, other listed values and numbers, most of them random. Runs of 12 are within 1.5% either way.

The encoder's prices were tuned on the first 32,768 of these events in drill, synthea, prose, russian and zipf. French was never used for that.

## What it costs

The released package was linked beside the new one and called in turn, taking the best of 31 decodings and of 9 encodings, twice. The machine's load was about 70.

| Time, as a share of format 3's | Decode a page | Decode 400 | Encode a page | Encode 400 |
| --- | --- | --- | --- | --- |
| drill | 0.87, 0.91 | 0.88, 0.88 | 1.05, 0.83 | 1.21, 1.21 |
| drill, as WebAssembly (once, fewer turns) | 0.85 | 0.88 | 0.88 | 1.13 |
| synthea | 1.00, 0.99 | 1.02, 1.01 | 1.04, 1.38 | 1.04, 1.05 |
| The other six | 0.86 to 1.07 | 0.97 to 1.04 | 1.01 to 1.66 | 1.19 to 1.39 |

The times for encoding a page are too noisy to say more than that it is slower on most files, by about a quarter. In a profile, finding the families is 15% of encoding.
Two changes took some of that back: the sort ends by visiting only the rows that are still level, and a rare word's rows are weighed once.
We think that the drill's pages decode quicker because most draws are now from about 1,500 heads, and not from every spelling. The compressed app grew by at most 30 KB.

## What was tried

Bytes an event in pages, each against the state just before it.

| Change | drill | prose | russian | Kept |
| --- | --- | --- | --- | --- |
| Families, with the first prices | 21.56 → 17.92 | 13.80 → **13.86** | 10.33 → **10.36** | yes |
| A space before each text, and new prices | 17.92 → 17.61 | 13.86 → 13.68 | 10.36 → 10.07 | yes |
| Edits of at most 11 bits, and a bonus for joining | 17.61 → 17.43 | 13.68 → 13.64 | 10.07 → 10.03 | yes |
| A flag for "the same variant as last time" | +0.02 | 0 | −0.01 | no |
| Forget a group's older successors | −0.15 | +0.13 | +0.02 | no |
| Weigh a newcomer by how many groups it has joined, as Kneser–Ney does | +0.15 | +0.04 | +0.05 | no |
| Weigh it by what is left of it, to the power 0.85 | −0.04 | −0.10 | −0.03 | no: under 1% |
| Give a token a second identity after a word that it often follows | −0.40 | 0 | 0 | no: it only learns our grammar |

The first prices made clean text larger, by joining words that are alike by chance. I expected Kneser–Ney weights to help, as they do in
language models. My guess at why they do not is that exact counts of what is left already say the same.

## What was left alone

**Pages of 32,768** now save 4.7% on the drill (21.03 to 20.04 with the index), and 3 to 7% on prose, zipf and templates. That is about 1.3 MB of Ridgeback.
They would double the tail, the wait for one page and each decoder's memory, and make [offline charts older](rebuild-speed.md#page-size). We did not run a drill with them.

**Tiny runs.** Modelling an index of one entry would take it from 82 bytes to 63, and of two from 163 to 93. With no stamp, one entry grows from 62 to 70.
Modelling every lone body would take the mean from 157 to 146. So a live write would save about 30 of its 700 bytes, and no turn on the air. A receipt is mostly its seal.

**Quicker entropy decoding.** The profile is as flat as before: flags are 16%, trees 14%, draws 13%, and no one function has over 8% of its own. We saw no change that would pay for a third format.

## Checks

`twin_*_test.go` is a second decoder of formats 3 and 4 that follows `internal/format/codec/doc.go`, and shares no code with the first. Its author had read the first, so it
shows that the page is exact, more than that it is clear. It read every vector at its first run. Seven constants of the real codec were then changed, one at a time.
It caught six. The seventh, when a tally is halved, needed a run of 12,000 entries, which is now a test.

The three fuzz targets ran for 90 s each (1.3 million inputs for bodies, 970,000 for indexes and 44,000 round trips), and found nothing.
