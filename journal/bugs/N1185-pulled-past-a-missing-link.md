# N1185: a write that a colleague named is listed before its phone's earlier boot

**Found by** the simulator, at seeds 70001982, 70002711 and 70006134. **Fixed.** Nothing is lost.

**How it shows.** A phone writes in an outage, restarts, and writes again. A colleague's write names the later one, and is stamped first.
While the server lacks the writes that link the two boots, it lists the later boot before the earlier, and admits no doubt. The order is right once the link comes.

**Cause.** A pull takes a phone's earlier writes along only as far as links lead (`order/pull.go`). A boot with no link should then be in doubt.
But `unplaced` in `order/walk.go` decides that before the pulls, and by its stamps this boot follows all the others.

**Wrong guess.** That N1073's fix had caused it. Both tests below fail at dadb352d, before that fix. The story fails on 5 seeds of 30 before and after, and has no restore or clone.

**Tests:** `TestAPulledWriteFollowsItsPhonesEarlierBootOrIsDoubted`, which has no chance in it, and the story `pulled-past-a-missing-link`.

The first two seeds show it in a rebuild. The story shows it after a plain outage, while holders bring a phone's boots out of turn. A link that is lost for good leaves it so.

**Tried, and not kept.** `unplaced` doubted every boot with no link, whatever its stamps. The story then failed on 0 seeds of 30, and seed 70001982 and 75 fresh schedules passed.
But the site's standing names every such boot's phone, so it would doubt an order that nothing had disturbed. That cost, and the cost to a rebuild, were not measured before the release.

**Fix.** Doubt is decided last, from where each boot is listed after the pulls (`order/unplaced.go`). The story failed on 12 seeds of 60 before, and on 0 of 200 after.
To doubt every unlinked boot that an edge names is shorter, but doubts one that stays last. `TestAnUnlinkedBootThatIsNamedAndStaysLastIsNotDoubted` holds that.

## Seed 70006795

Its shortest story has three boots in an outage, and holders bring the first and the third before the second. It fails on 3 seeds of 100 at dadb352d, and on 4 now. The whole seed passes at dadb352d.
With the change that was tried above, the seed passes, and the story fails on 0 seeds of 100. So it is taken for this bug.
