# The site's own forms, requests, and a casualty's taps

## The problem

A blast casualty took about 315 taps and twelve notes. His survey, consent, checklist, anaesthetic chart and next of kin had no form. The laboratory never saw a request, and a potassium of 6.9 raised nothing.

## Where an answer's questions are kept

| Option | For | Against |
| --- | --- | --- |
| The record names a version, and the roster has it | The smallest records | Every reader of a line needs the roster. A referral, an archive and an import into a new site would each have to carry forms, and a phone could have an answer before its form. |
| **The record repeats its questions,** as a QuestionnaireResponse does | It reads by its own version everywhere, with no lookup. `Describe` did not change its arguments. | About 90 bytes an answer before compression, against about 15. |

The second was built, and the first was not tried. We had expected to need a lookup by version in `kinds.Of`, and it is not needed at all.

Nothing was added to what a rebuild fetches first. The two kinds are not essential, and a grid's columns are kept like vital signs. The shipped forms are one of the app's files.
Only a site's own are in the roster, compressed, within 64 KiB. Each form has its own settings, since a numbered list would lose one when two servers each added a form.

Labels are translated by their English words, as the daily report's are. So a shipped form is plain FHIR, a site's edit of one keeps the translations that it left alone, and an old answer outlives its key.

The parser is on the server, and the screens make a descriptor of a checked form. The engine only inflates a form and words an answer: 0.10 MB of 22.5 MB of WebAssembly. Requests, tests and order sets added about as much again.

## Requests

A request is a task, so it already had a ward's list, a paper and a referral. A worklist is the overview's summaries of other wards, filtered. One new topic carries requests through a hub, and only a phone that has opened a worklist subscribes.
We turned down a chart for each department. Every phone keeps every chart that is not a patient's, and it would grow for the whole mission.

A result is judged on its form, and the record says which values were critical. Judging in the fold would also cover the API. But an upgrade or a new limit would then raise alerts on results that are weeks old, and a bare number from an earlier release has no unit.
The shipped table gives haemoglobin, glucose, lactate and creatinine two units each, so their units are still typed until a site deletes a line. A glucose of 90 must not become mmol/L by default.

## Taps

`web/test/casualty.js` counts each button, choice and field, on the ward's phone and the laboratory's. The counts are the same in English and Arabic.

| After | Taps so far |
| --- | --- |
| The gate | 12 |
| Resuscitation | 69 |
| The laboratory and X-ray, with no server | 88 |
| Theatre | 116 |
| Intensive care, on a rebuilt server | 160 |
| Evacuation | 164 |

**This is not the trial's script, which was not kept.** That had 64 entries, and this has 37 forms, which make 46 records. It fills in the main fields of each form and not all, and one ward phone follows the patient. So 315 and 164 are not a like-for-like pair.
One part is: six drugs took 32 taps, and take 3 as a set. The sets are the test site's own, since Lifeboat ships no doses that a clinician has not seen.

## What failed

The console's editor rewrote an untouched whole-number limit as a decimal, which made a new version of a form that nobody had changed. A test now opens and saves a shipped form, and demands no change.
