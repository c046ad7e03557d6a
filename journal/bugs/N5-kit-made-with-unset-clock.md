# N5. A kit that was made with no date turned off the order of terms

**Found by** an independent tester (a model).

**It showed** as a red triage that was listed before an earlier, safe green one, after one loss of the server.

**Cause.** A term's number is the site's age, and an age of over 17 years is not believed. A kit of 1970 never has a believable one.

**Fix.** For a kit from before 2010, the age counts from the start of 2025. Numbers only rise at the upgrade.

**Not chosen.** Refusing `init` with no date, which would not help a site that exists. Using 2025 for every earlier kit, which would lower the numbers of one whose age is believable.

**Test.** `TestTermsFollowTheClockThoughTheKitHasNoDate`.

**Cost.** Such a site's terms jump to about 250 million. A kit from a machine that thought it was 2010 or 2011 still runs out of believable ages in 2027 or 2028.
