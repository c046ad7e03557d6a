# Where the manual promised less than the brief

A review of 0.5.0 listed 27 such places, as L1 to L27. Most are also known bugs, and have their endings in [bugs](bugs).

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

## Those that stay

The manual states each of these. No fix was tried, and none has a test that is expected to fail.

| Limit | What it is |
| --- | --- |
| L6 | "Saved" is said of a photo's record, while its picture may be waiting for room. |
| L8 | A retired phone whose mark is destroyed takes writes again. |
| L9 | A browser may clear its storage, and hands over only while it is open. |
| L10 | A form that is sent again after 512 later ones are safe counts twice. |
| L13 | After every kit is lost, a late phone's events go at the end. |
| L17 | An early chart may lack older doses, and says so. |
| L18 | The feed never takes an event back, and is not in the history's order. |
| L20 | A transfusion that is corrected on the patient alone still stands on the unit. |
| L22 | A new phone takes no write until its enrolment is witnessed. |
| L23 | One gap holds back plain reads of the board, the blood list and the exports. `?partial` gives them. |
| L24 | A server that is lost before the founding needs `confirm-roster`. A phone with a waiting photo cannot retire. |
