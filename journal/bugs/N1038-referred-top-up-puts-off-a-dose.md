# N1038: a referred top-up puts off a dose

- **Found by:** the judge of referred orders, in seeds 2002680 and 2004664.
- **How it showed:** A continued order for insulin was due five hours later than at the sender.
- **Cause:** A top-up from the sender's earlier stay named no course. The receiver filed it by a guess under its own old order, and the continued order inherited it.
- **Fix:** An order inherits no such dose if its offer says that it did not wait after it.
- **Test:** those seeds, in `TestDrawnJourneysCarryOrdersAndVitalSigns`.
- **Cost:** None known.
