# K56. Two excuses about forged shares were too wide

**Ending:** fixed, in the simulator.

**Found by** a review.

| The excuse was | It is now |
| --- | --- |
| A phone that was sent a share in place of one cut from a forgery could drop any symbols of those positions, for the rest of the schedule. | It may drop that one share, while it has the new one. |
| A phone with a spoiled share was left out of every later check of promise 8. | It is left out until it has reported 10 s after its start, or for that start if its disk was failing or slow then. |

**Test.** The drawn schedules. The second excuse had hidden K6.
