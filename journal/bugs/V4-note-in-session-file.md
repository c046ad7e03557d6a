# V4: a restricted note stayed in the browser's files in the clear

An independent tester (a model) found it on 0.7.0. It was still in `Default/Sessions` after the phone had erased itself.

**Cause.** Chromium saves a form's fields to restore the tab, unless they have `autocomplete="off"`. Each field had to remember that, and notes did not. Nor did the console's boxes for pasted patients, and for carers with their PINs.

**Fix.** `h`, which makes every element of the app and the console, sets it on every field. What 0.7.0 left stays until the browser replaces its session files, or its browsing data is cleared.

**Test.** `web/test/settings.test.js` checks the attribute. The tester's search of the profile, which needs waits of fixed length, was run again by itself.
