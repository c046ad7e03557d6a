# N4520. A hub that had lost touch with another still vouched for every form

**Found by** an independent tester (a model), with no server, and two hubs joined by a link of 2 kB/s.

**How it showed.** A ward was behind the weak link. An order of amoxicillin, its dose and the transfusion of a discarded bag each passed in 45 tries of 45, after the allergy and the discard had been copied at the other hub. The board said only that it had what the phones in touch had written.

**Cause.** A hub answers a form for the posts that it has, and said nothing of those that it could not have.

**What failed.** The first fix had a hub withhold its answer while another was slow to answer its own subscription. Its unit tests passed, and the tester's case still let 131 forms of 135 through. The weak link is closed within about 7 s, and each side then carries on alone.

**Fix.** A hub is apart once another has gone unheard for 7 s, together with two or more phones that were in use. That holds for a link that is slow or gone, since word of a phone never overtakes its posts. It says so in each batch.
Boards and charts then say that some phones have not been heard from, and the forms for orders, doses and blood warn. The tester's case now lets none through. A hub that is only switched off leaves nobody apart, once its members have gone to another.

**Cost.** A byte in each batch. Those forms need a press on both sides for as long as the groups are apart, and can for a few seconds after a hub is lost. If a hub is destroyed with two phones in use, that lasts until a server is back.

**Limits.** A hub that starts after the split, and reaches no other, does not know of it. Nor does one that is parted from another no later than the server is lost (N4630). An order on a phone that reaches no hub at all still has only the banner.

**Tests.** `TestNoOrderOrBagPassesWhileAnotherHubsPhonesAreCutOff`, and those of `live/apart_test.go`.

## Two more routes, from the same tester

**N4530.** An app that was itself a hub dropped off the Wi-Fi, and for 10 s its forms passed a recalled bag and an allergen. A hub answered its own form if no other hub did, on the strength of having heard any phone in the last 11 s.
It now needs a word from some phone since the form asked, and has the three members that spoke last acknowledge a batch. That costs up to six short messages for each form on a hub's own app. `TestAHubAnswersItsOwnFormOnlyOnceAMemberHasSpoken` shows it.

**N4529.** In a jam, ordinary apps became hubs, and vouched for forms though they had never caught up with the site's hub. A hub is now also apart once it has waited 4 s for that, unless it has word from another. `TestAHubThatCannotCatchUpWithAnyOtherIsApart` shows it.
