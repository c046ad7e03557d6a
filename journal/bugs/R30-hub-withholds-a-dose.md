# R30: a hub can withhold a dose, and say that its phone is heard

**Open.** A review of the project's stated limits listed it.

**It shows** with no server, if a hub drops a dose's post. Colleagues' apps count its author as heard, and call the dose due.

**Cause.** Word of who has been heard is the hub's own, and is not signed by those phones.

**No fix was built.** A signed "heard, up to counter n" is not enough: an app subscribes to some topics only, so it cannot tell a withheld counter from another ward's.
Each phone would have to sign a fresh digest of its posts on each topic, and each app check one for every phone of its ward every 10 s.

**Test.** `TestAHubThatWithholdsADoseCannotHaveItCalledDue`, expected to fail.
