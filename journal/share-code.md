# The size of the code for shares

The design began from K = 1,024 pieces a block, with one matrix inversion shared by many pages. Sharing an inversion
needs the same phones, with the same counts, for page after page. A planner that never waits for a straggler cannot
promise that, so we asked what K makes sharing needless.

One core of an AMD EPYC with AVX-512, on `klauspost/reedsolomon` 1.14.2, one run each. A page is an essential block of
74 KB and another of 336 KB, and each cell adds the two.

| K | Elimination from scratch, ms | Only multiplying by a known inverse, ms | The same through the library's encoder, in tiles of 128 × 128, ms |
| --- | --- | --- | --- |
| **256** | **6.7** | 5.9 | 5.5 |
| 512 | 26 | 12 | 17 |
| 1,024 | 105 | 46 | 77 |

At K = 256 a shared inversion saves under a millisecond, and decoding from scratch is seven times as quick as the
design's shared one. The finished decoder, with unwrapping, takes 9.0 ms a page (`BenchmarkPage`), and a quarter share for
one phone 2.0 ms.

We had expected the library's generated kernels, which make ten rows at once, to win easily. They take at most 256
shards, so the matrix must go in tiles, and each tile builds its tables again for rows of only a few hundred bytes.

The price is rounding, since a phone holds a whole number of symbols. By arithmetic, with about 38 MB for shares and six
weeks of history, a phone has room for 19.6 symbols and holds 19: 3% is wasted. With 9 MB it holds 4 of 4.7, which is 15%.
