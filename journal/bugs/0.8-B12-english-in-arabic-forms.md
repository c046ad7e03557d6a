# B12: English choices in Arabic forms, and an unread age

**Found by** a model using the app. **Fixed.**

The ticks for the daily report came from a table in English. Its built-in labels are now translated, on the forms and on the chart's lines. They are looked up by label, so a site that gives a code another meaning never shows the old one. Words for "about" are read in all five languages, before or after an age.

**Test:** `TestARoughAgeIsReadInEachOfTheAppsLanguages`, and `web/test/shift.test.js`.
