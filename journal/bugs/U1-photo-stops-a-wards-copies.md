# One photo that a small ward declined stopped all of another ward's copies

**Found by** an independent tester (a model). A ward had 12 phones and theatre had 2. With no server, theatre's phones turned down
one photo. From then on no dose in the ward was copied, though theatre had room for thousands.

**Cause.** A holder was either full or not, and one refusal of any size made it full. A hub filled its crew's six places from phones
that were not full before it looked at the rest, so the crew was all of one ward. Authors offer only to the crew.

**Fix.** Two changes, in `mesh/crew.go` and `mesh/holder.go`.

- The crew first gets the member with most room from each of two wards, however full it is.
- A holder says how full it is: the length of the shortest parcel that it has had no room for. Hubs rank by that. A holder that
  declines a parcel thus falls behind all that might take it, and the search ends when the parcel is taken or all have refused it.

**Options that were weighed and dropped.**

- Only reserving a place for the second ward. That mends the reported case. But among phones that are all "full", rank decides, so
  a theatre phone with no room hides one that lacks room only for photos. The second story below is that case.
- One place for every ward before any has two. With two roomy wards and four full ones, an author would get one useful holder.
- Letting an author go beyond the crew. A photo that fits nowhere would then visit every phone, again and again.

**Also found.** A holder that declined a parcel while it carried nothing never became full, because zero bytes meant "not full".

**Tests.** The stories `copies-go-to-a-small-ward-that-declined-a-photo` and `copies-find-the-full-phone-with-most-room`. As first
written, with every phone able to be a hub, both passed without the fix. They fail once only two phones can be hubs.

**Cost.** `Present` and `Replies` carry a length in place of a flag. A holder may change the crew several times as it fills, not once.
The length is one for all authors, though each author may fill only half of a holder: where several have each done that on different
holders, and more than six phones are full, the last room of one may go unused.
