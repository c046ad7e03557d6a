# The app's download grew with the fixes

The build refuses an app that compresses to more than a budget, since every phone fetches it over the Wi-Fi at each release. The budget is there to catch a large import.

| Build | Compressed |
| --- | --- |
| 0.7.0 | 3.01 MB |
| With the fixes to referrals, doubt and the chart cache | 3.13 MB |
| With those to order, the access log, jams and referred orders too | 3.24 MB |

No library was added. The budget went from 3.15 MB to 3.5 MB, to leave room for more fixes, and nothing was tried to make the app smaller. The cost is 8% more airtime for each update.

`regexp` is not in the app. The first draft of N905's fix used it, and was rewritten with plain words.

The changes that spare the air added 45 kB, with no new library, and brought the app to within 5 kB of a budget of 3.8 MB. That is now 3.9. An update costs 1.2% more airtime, once for each release.
