# Where the manual promised less than the brief

A review of 0.5.0 listed 27 such places, as L1 to L27. Those in this table are also known bugs, and have their endings in [bugs](bugs). The rest follow.

| Limit | Bugs | Limit | Bugs |
| --- | --- | --- | --- |
| L1 | A1, A2, C5 | L15 | K13, K14 |
| L2 | K5, K48 | L16 | K10, K25 |
| L3 | K20, A10 | L17, for clocks | K18 |
| L4 | K7 | L19 | K23 |
| L5 | K47 | L20, for long charts | K31, K62 |
| L7 | K9 | L21 | K27 |
| L10, for keys | K21 | L22, for spares | K50 |
| L11 | K15 | L23, for long charts | K31 |
| L12 | K16 | L25 | K39, K45 |
| L14 | K22 | L26, L27 | K41, K42, K44 |

## Fixed

| Limit | What it was | Test |
| --- | --- | --- |
| L6 | A photo read "Saved" before its picture was safe: [N500](bugs/N500-photo-saved-before-its-picture.md). | `TestAPhotoIsNotSavedUntilItsPictureIs` |
| L8 | A retired phone whose mark was destroyed took writes again. Commit a5fc579a put the mark in the records of the phone's key, so damage that takes one takes both. The manual had kept the limit. | `TestARetiredPhoneTakesNoWriteWhicheverRecordsItLoses` |

## Tried, and still open

Each has a test that is expected to fail. None is impossible.

| Limit | What it is |
| --- | --- |
| L10 | A form that is sent again after 512 later ones counts twice: [N502](bugs/N502-old-form-counts-twice.md). |
| L13 | After every kit is lost, the new site knows no gaps, and lists a late phone's records last: [N503](bugs/N503-new-site-after-a-lost-kit.md). |
| L20 | A transfusion that is corrected on one chart still stands on the other: [N501](bugs/N501-transfusion-corrected-on-one-chart.md). |

## No fix is possible

**L9. A browser may clear its storage, and hands over only while it is open.** A page can ask to keep its storage, and the browser may refuse. A page that is closed runs no code.
The app asks, and More says if it was refused. It says "Saved" only once three phones have a record, so a cleared browser is one lost phone. One that stays closed is named as unheard, and the site is not `whole`.

**L22. A new phone takes no write until its enrolment is witnessed.** Suppose that it took one, and that the server then died. No other phone has heard of the new one, so a blank server gets the same messages as if it had never joined.
It must then say `whole` without the write, or never say `whole` at all. The brief demands that it know what is missing. The operator can take that risk with `invite --override`, which stays `pending`.
Test: `TestAnEnrolmentNeedsThreeEarlierPhonesOrAllThatAreLeft`.

**L24. A server that is lost before the founding needs `confirm-roster`.** The first phones have no earlier ones to witness them. So the phones that come back hold the same, whether or not the dead server had enrolled one more.
Only the operator knows. Until they say, the site is `caught-up`, and takes writes and answers reads. Test: `TestARosterFromBeforeTheFirstRecordProvesNothing`.

**L24. A phone with a waiting photo cannot retire.** No other phone has room for the picture, so erasing this one would leave the server with the only copy, and the server may die.
`status` says how many are waiting and how much room to add.

## Not promised by the brief

The brief asks that a rebuild lose, duplicate and reorder nothing, and know what is missing. It does not say what a reader gets meanwhile, and it has no feed.

**L17. An early chart may lack older doses.** They are on phones that have not sent them yet, so a read can only wait, or answer and say so. The answer has `"partial":true`, `early.all_since` and a sentence,
and an order that could be affected has `doses_unknown` and is never due. `?complete` waits instead. Test: `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo`.
A chart that is not early, read with `?partial`, has a bug of its own: N445.

**L18. The feed never takes an event back, and is not in the history's order.** A phone can bring an old event at any time. A feed in order would have to leave that out, or wait for ever on a phone that is lost.
Each change has its position, and each answer the site's standing. Telling a reader that an event was lost or revoked could be built, and was not: the manual says so, and that the chart is what is current.

**L23. One gap holds back plain reads of the board, the blood list and the exports.** A missing page may have a patient or a unit that nothing else names, so those lists cannot be called complete.
The read fails with 503 in 2 s. `?partial` gives the list at once, marked, and each row has its own standing.
