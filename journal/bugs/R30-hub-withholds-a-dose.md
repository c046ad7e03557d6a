# R30: a hub can withhold a dose, and say that its phone is heard

**Found by** a review of the project's stated limits. **Fixed.**

**How it showed.** With no server, a hub dropped a dose's post. Colleagues' apps counted its author as heard, and called the dose due.

**Cause.** Word of who had been heard was the hub's own.

**Fix.** Each author signs a list of its newest 64 posts of care, with their topics. A chart is in doubt while a listed post has not come, and a phone counts as heard for only 30 s beyond its last new list.
A form's call has a random number, and the signed answer lists that chart's posts however old they are. See [calling the roll](../calling-the-roll.md).

**Tests.** `TestAHubThatWithholdsADoseCannotHaveItCalledDue`, which failed before; `TestADoseFormFindsAWithheldDoseThatItsAuthorNoLongerLists`; and `live/word_test.go`, for forged and replayed lists.

**A wrong guess.** A signed "heard, up to counter n" is not enough: an app takes only some topics, so it cannot tell a withheld counter from another ward's.

**What failed.** At first only the post itself ended the wait. In 1 of 1,500 simulated schedules a listed write was saved and never posted, and its chart would have stayed in doubt. The record from a server now does too: `TestAListedDoseThatCameFromTheServerIsNotWaitedFor`.

**Left.** A hub that passes lists and posts on late, in step, keeps a screen behind until a form asks. No phone can be revoked until a server is back.

**Cost.** A phone signs once for each record of care, and every 30 s. Each of its ward's apps is sent that, and checks it.
With 180 phones and 60 writes a second (`channel-jams` without its jam), an outage took 57% of the air, against 55% before. That is one run of each.
`outage-begins` took 73% against 69%, with the same delays.

**It seemed to slow the recovery from a jam (R8).** In `channel-jams`, on a loaded machine, copies took 3 to 13 s at p99 in eight runs before, and 11 to 22 s in five after. Side by side it was 10 against 22 s, and 13 against 20.
The 18 phones that are destroyed there took up to 6 uncopied writes with them, against up to 1. A congested hub now sends only enough words to keep phones heard, which did not measurably help. Nor did leaving out R19's trickle close the gap (8 s against 4).
We guessed that each new subscription is sent every word afresh. A count showed otherwise: in the jam, words and other news were under 3% of the bytes. So they were left alone, and [R8's second fix](R8-a-full-channel-stays-full.md#the-second-fix) went for the rest. Runs of one build differ as much as those figures do.

**Since then,** [the periodic lists have been deleted](../who-has-been-heard.md). A form still catches a withheld dose. A board does only once the author's phone is put away.
