# N1401 and N1402: waiting behind a rebuild's old pictures

**Found by** the simulator, with `-pictures`: seeds 2568 and 120100440 each left a picture local for over 30 s after a server came. Nothing is lost.
Release 0.8.0 cannot play these stories, since its simulator has neither pictures nor slow links.

## N1402, fixed: records waited for pictures

It showed in the log of a story that was written for N1401. At 128 kbit/s, a blank server still lacked records a minute after it started, against promise 15.

**Cause.** The planner's wants are in order, but it goes on to the next when one must wait, as a plain copy does until the roll call has settled.
So it began on pictures' symbols, of up to 800 kB a request. A page has no plain piece beside symbols, and a slow link starts nothing while it has a transfer to go on with.

**Fix.** A page's large bodies wait for the rest of that page, and known pictures wait for every page (`followsRecords`).

| Rule | Seeds that lack records after 20 s |
| --- | --- |
| Before | 8 of 8 |
| Large bodies wait for their own page | 5 of 8 |
| Pictures wait for every page too | 0 of 12 |

**Cost.** While only a slow phone has some records, the others send no pictures. No drill has timed that. A phone that turns up late can still find its page's pictures on their way.

**Test.** The story `pictures-follow-records-in-a-rebuild`.

## N1401, fixed: a picture's only copy waits

The server dies after it has stamped a picture's record, and before the body has come. That body is on its author's phone alone, and is labelled local. It waits in two ways:

- If the next server knows the stamp, it asks for the body only after all the old pictures, in case a keeper has it (`needOf`).
- Once asked for, it has the lightest weight. In one run, 40 kB took 56 s of a link that could carry it in 3, beside old pictures' symbols.

The story failed on 16 seeds of 20 before N1402's fix, and on 4 of 12 after. With no old pictures it failed on none of 20.

**Wrong guess.** We asked an author as soon as only pictures were left to fetch. Seed 120100440 then passed by a fraction of a second, and of two other runs one was the same and one 22 s slower. It was left out.
That was one cause of four, and the others hid its gain.

**Fix.** The air now has one order: records, new pictures, a rebuild's old pictures, and shares of pictures.

- A phone that offers a picture is asked as soon as the records are back. It has not been told that the picture is safe, so a keeper is unlikely to have it.
- New pictures weigh 32 times what old ones do. Old ones are not copied again until the rebuild has them all.
- A page's large bodies could be asked for before its index showed them to be pictures, and records then waited 27 s on that link. Such a transfer now stops when there are records to fetch.
- The author's own sync brought shares of old pictures, at twice the weight of its new one. Those now take only idle air.

| Rule | Seeds that fail |
| --- | --- |
| Before | 27 of 100 |
| The first two | 2 of 100 |
| All four | 0 of 45, with those two among them |

**Test.** The story `pictures-that-are-new-go-before-old-ones`.
