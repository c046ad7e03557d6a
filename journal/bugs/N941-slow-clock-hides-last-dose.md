# N941: on a phone with a slow clock, a form misses the dose just given

**Found by** the judge of doses: 3 of its first 60 stories. **Fixed.**

**How it showed.** A phone's clock was 5 hours slow, and in dispute. A colleague's dose of 3 s before drew no warning, since it seemed 5 hours away.

**Fix.** A dose of the same drug that was written in the form's future shows that a clock is wrong, and the form says so.

**Left.** A fast clock makes a dose look old, which is no contradiction. The app shows the dispute, if a server has raised one.

**Test.** `TestNoGivenDoseIsPlainlyDue`, seed 3. **Cost.** None on right clocks.
