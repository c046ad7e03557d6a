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
