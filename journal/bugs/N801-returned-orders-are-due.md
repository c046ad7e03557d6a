# N801: returned orders are due

- **Found by:** an independent tester (a model).
- **How it showed:** Back at her first site, a patient's paused insulin, running heparin and withheld gentamicin were all due after Continue it.
- **Cause:** The site's own doses named the lapsed order, and only copies were filed by course.
- **Fix:** An order inherits the last doses of the one before it of its course. Restating them as copies was rejected, since they would count twice.
- **Test:** `TestOrdersComeHomeAsTheyLeft`.
- **Cost:** A continued order's slot numbers go on from the lapsed one's.
