# K46. An author is believed about the body that fills its hole

**Found by** the project's own records. **A limit of promise 7.**

**It shows** where only a page's bare index is left, and the author's phone offers another body under the same header.

**Cause.** An index has no hash of each body. The seal has one for each author's batch, which can be checked only when all of that batch is at hand.

**No fix is possible for stored indexes,** since nothing that is left tells the two bodies apart, and to refuse both would lose the only copy of a record.

In full: let a run have the hole and one other body that never comes back. Every hash in its seal that covers the first covers the second too, unless a head is left for a chain that has only the first. So no hash can be worked out again, and the server has the same bytes to go by whichever body was stamped.

That leaves a run whose every body comes back, as in the test. The server could encode them again and compare with the seal's hash. I did not build that. A mismatch does not say which body is false, so honest authors' only copies would be refused with it; and an author escapes it by holding one write back.

**The attempt.** I refused a phone's copy wherever no sealed head covers it. Honest writes that had never become safe were then lost: `TestWritesThatNeverBecameSafeAreFetchedOnceAndGetNoSecondReceipt` ended with all 4,096 missing. Nor would heads be enough, since an author can hold back one write of its batch.

**Left to try.** A hash in each entry of the index. It needs 8 bytes that do not compress, where a page's index has 3.6 for each entry and its bodies 17.4. So every phone would hold about 28% less history, and the codec would need a second version. I measured that, and did not build it.

**What the site says.** A checkpoint that covers the entry does not match, and the site is then not `whole`. With no such checkpoint it had said nothing, so `status` now counts `unchecked_bodies`.
That is not under `except`, which is for what an operator has given up or must look into. An enrolled phone could have written either body, and nobody can do anything about the doubt. The count is of this run of the server: the filled entry gets a new seal, and a later server cannot tell.

**Test.** `TestAnAuthorsBodyIsCheckedIfItCanBeAndCountedIfNot` gives a true and a false body, with and without a sealed head.
