# N4593. Browser tests bore with a late hub too much in one place, and not at all in another

**Found by** a review of the checks, and runs that paused processes at random. The fault was the tests'.

**How it showed.** `Phone.record` pressed Record again for up to 90 s after any of four doubts, on any phone with no server. A false doubt that soon passed was not seen, even on a phone with no hub.
The shift with only a hub presses Record itself, and had no such allowance. It passed 8 runs with pauses of 1 to 3 s, and failed both runs that paused a quarter of its processes for 2.5 to 4 s.

**Cause.** A form rightly asks if its hub has not answered in 3 s. Before a dose or blood it asks at once if the hub has been silent for 2 s.

**Fix.** `Phone.submit` sets such a question aside only on evidence, and at most nine times. Either the form waited its full 3 s, or the test keeps the hub running and the phone says that it has lost touch.

The shift also had a race. A colleague discarded a unit, and the form was checked before that had reached the hub. It now waits for that, as it did with a server. It still does not wait for a dose, whose form calls colleagues.

**Left.** If a colleague's browser stands still for over 3 s, a dose's form rightly names that phone, and the shift fails. That was so in 2 of 6 runs with the longer pauses.
