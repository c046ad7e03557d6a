# N4359. With a late hub, an order and a bag passed with no warning

**Found by** an independent tester (a model), with 21 apps on a link of 40 kB/s and no server.

**How it showed.** A penicillin order passed 8 s after a colleague had recorded the allergy, in 12 tries of 12. So did the hand-over of a discarded bag, and a second receipt of one.

**Cause.** A form asks its hub for what it has, and waits 3 s. If no answer came, only wristbands, beds, referrals, doses and transfusions said so. An order's last check was skipped unless the hub had answered, and a bag's never asked.

**Fix.** Both now go by `hubIsLate`, as the others do.

**Test.** `TestNoOrderOrBagPassesWhileTheHubIsLate`, which failed for each form.

**Cost.** While a hub takes over 3 s to answer, those forms need a press. An order on a phone that has no hub in reach still has only the banner.
