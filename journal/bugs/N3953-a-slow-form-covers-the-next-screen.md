# A form that was slow to open covered the screen that was asked for next

**Found by** a review of a failure of `planted.test.js` on a quiet machine, where it had passed every hunt on a busy one.

**How it showed.** The test pressed **Lab or X-ray** and then a tab. The form opened over the tab's screen, and hid the tabs. A nurse who had gone on to another patient could be shown the first one's form.

**Cause.** Eight presses asked the engine for something, and then opened their screen wherever the user had got to. Nothing marked the page as busy meanwhile, so a test could also take its next step on the last screen. This one could skip such a form, and still pass.

**Fix.** Each goes through `openWhenMade`, which marks the page as busy, and drops the screen if the user has moved on.

**Test.** "a form that is slow to open does not cover the screen that was asked for next", in `presses.test.js`.
