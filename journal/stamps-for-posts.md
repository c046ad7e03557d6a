# An opened chart is sent only the stamps of its posts

## The problem

In a rebuild of `ridgeback-wifi`, answers about opened charts took 12 MB and 12 hundredths of the air, which is more than the whole history.
A scratch build kept every such request and answer of a drill with 50,000 events and 400 s of outage. These are the mean bytes, in the second half minute of its rebuild.

| Answers | How many | Bytes | Of those: bodies; index; order | Records of care; notes and vital signs |
| --- | --- | --- | --- | --- |
| 8 to 199 entries | 285 | 4,357 | 2,939; 816; 267 | 33; 28 |
| 200 or more | 73 | 11,874 | 7,359; 2,372; 1,221 | 238; 45 |
| To a phone with no stamp of the chart | 50 | 5,805 | Only deflated | 18; 41 |
| 0 to 7 entries | 147 | 550 | | 0; 1 |

Nearly all of that care was on the phone already, as posts. And a patient who came in the outage has a chart that is all posts. The server took that for one which the phone had never had, and sent all its notes, without the page coder.

## Options

| Option | Why, or why not |
| --- | --- |
| Leave out the care that an outline has vouched for | It costs nothing. But the opened chart would keep those records after every stamped one, so a stop could be folded before its order. |
| Send ids with the stamps | An author and a boot are ten random bytes, and a chart has many authors. An id also does not show that the post is the event that was stamped. |
| Name each post by its place in the request | Three bytes less. The app would have to remember each request until its last answer, and it repeats a request while it waits. |
| **Name each post by three bytes of its digest, both ways, with one sum of eight** | Chosen. Nothing is remembered, and the chart comes out byte for byte as it did. |
| Fewer than 32 notes and vital signs | They are most of what is left. But the screen shows 30 lines, and promise 13 says 32. |

Two events of a chart share a mark in about one request in 5,000. The sum shows it, and the app then asks for whole entries, which costs a round trip.

## What it gains

The 2,273 answers of that rebuild were coded again, taking the phone to have each new record of care as a post. **They fell from 7.5 to 5.1 MB**, and their requests grew by 0.2.
A stamp takes 7.1 bytes, and 3 in the request. The whole outage has three times as many posts for the same notes, so it gains more.

## What is left, and wrong guesses

- **Notes and vital signs are 3.9 of the 5.1 MB**, at 80 bytes each. The coder learns its words afresh for each 30 entries. A shared dictionary would be a new format.
- **The guess was that answers were merely deflated.** Most already had the page coder. It is small batches that code badly.
- **The guess was that tallies were most of a request.** A span takes two bytes, and the mean request about 150.
- An app asks again after 2 s, and about one large answer in eight seems to be a repeat. The server could leave out what it has just sent, but the phone may have dropped that answer. It was not built.
