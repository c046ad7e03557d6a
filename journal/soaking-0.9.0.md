# Soaking 0.9.0

The aims were 30,000 schedules, 20,000 stories for the judge of claims, 100,000 for the charts' judge and 20,000 for the referrals'.
**All four were missed by far.** They need about 1,700 core-minutes, and got about 110 on a machine that was shared with the release's other tests. All seeds were fresh, from 9,100,000.

| Soak | CPU-seconds each | Played | Of those, on the last build tried | Failures |
| --- | --- | --- | --- | --- |
| The simulator | 1.5 | 990 | 400 | 1, which was [the judge's](bugs/N2505-judge-wanted-a-wrapper-on-full-phones.md) |
| That, with `-pictures` | 2.7 | 300 | 150 | None |
| `TestNoGivenDoseIsPlainlyDue` | 1.5 | 1,000 | 550 | None |
| `truth/soak` | 0.17 | 11,500 | 1,500 | None |
| The referrals' four judges, each | 0.33 for all four | 3,400 | 600 | None |

The last build had that day's changes to the early list, doubt, receipts and the pacer. So few schedules say little of a fault that shows once in 2,000, as N2500 did.

`TestNoActClosesAWayBack -ways.all`, with and without a gap, passed 460 pairs of an act and a way back, on a build from before those changes. It skips the 4 in which a change of kit has revoked the standby. It took 31 CPU-minutes.

No drawn schedule found [N2504](bugs/N2504-pictures-at-a-terms-end-leave-a-gap.md) or [N2506](bugs/N2506-a-rebuild-undoes-a-write-off.md), though a short story shows each. Both were found with real processes.
