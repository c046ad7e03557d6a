# Three answers for each check

A check of an allergy, a maximum or a vital sign can pass, fail, or be impossible. 0.7.0 often showed the third as the first (X8 to X14).

## Names

One flag, `recognised`, answered both "were allergies checked?" and "was the maximum checked?", and any one known word set it.
Now `contentsOf` accounts for a name word by word: listed drugs, qualifiers (salts, forms, routes and amounts), and the rest. A check passes only if nothing is left.

| Option | Outcome |
| --- | --- |
| Give "Morphine inj" the key of morphine | Not built. The key also files doses under orders, so a dose of "paracetamol IV" could have settled an order of "paracetamol oral". Filing keeps the strict key. Maximums, where counting too much is the safe error, use the wide one. |
| Add other languages' salts to the words that a key drops | Not built. "Cloruro sodio" and "cloruro potasio" would have become one drug. |
| Refuse a row such as "morphine IV" | Not built. Every fold reads the stored table, so a site with such a row would have lost every chart. |
| Count a name's doses as the order's last dose too | Tried. `TestADoseUnderABrandNameIsItsDrugsLastDose` failed on "Panadol Extra". Only maximums and least intervals count them. |
| Account for the words of an allergy's whole text | Tried. "Penicillin, sulfate" passed a sulfa drug, because the second word passed for a salt. The text is now also cut at commas and "and". |

**Cost.** A form stops more often: for an allergy with an unknown word, and for a site's drug in no class. Common words for reactions are passed over, so "penicillin (rash)" does not stop it.
Words of one or two letters are passed over beside a known drug, so "penicillin TT", with no comma, says nothing of TT.

## Signs

`record.Signs` is the one table in Go: range, unit, code, and whether it is scored. The app's forms and plots still list the signs that they draw.
An unreadable sign flags the patient, since "unrecordable" is what people write of the worst pressures. It is a flag and not an alert, so the next good reading ends it with nothing to acknowledge.

The short cuts that hid `SpO2` were there for speed. `Get` now keeps a 64-bit Bloom filter of a body's names, which ignores case and separators.
`BenchmarkPatient` at 2,000 records, in turn on a busy machine: 7.0, 7.9 and 6.7 ms before; 7.2, 6.2 and 7.6 after. At 100,000: 463, 503 and 503 before; 626, 433 and 484 after. That is within the noise.

## Checks that changed

Each demanded the faulty answer.

| Test | Before | Now |
| --- | --- | --- |
| `TestAFlagRestsOnTheLatestReadingOfEachSign` | An SpO₂ alone ends oxygen | It does not, and oxygen 0 does |
| `TestALineSaysWhatWasNotUnderstood`, `TestAColumnsScoreCountsReadingsFromBeforeTheGrid`, `story.ndjson` | Pulse "weak", temp "warm" and SpO₂ "low" are unmarked | They are marked |
| `TestADrugWithAVeryShortNameDrawsItsWarnings` | "ketamine 5 mg" is an unknown drug | The form stops for the unknown allergy instead. An unknown drug with an amount is still tried. |
