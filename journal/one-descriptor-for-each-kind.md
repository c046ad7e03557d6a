# One descriptor for each kind of record

## The problem

`surgery` was named in 53 files. What a kind is had to be gathered from about twenty lists: which are essential, known, routine or attachments, which show
that a patient is present, which ask for their stay, which travel with a referral, their ranges, their fields that are times or ids, and so on.
The lists had drifted: fluids were once missing from the one that makes a form ask for its stay. And a kind that was in none of them was sent to the whole ward without anyone having chosen that.

## What was chosen

One JSON file for each of the 27 kinds, embedded in `clinic/kinds`. `keep` and `send` have no default. The screens get the descriptors from the engine, in one call at the start.

| Choice | Why | Turned down |
| --- | --- | --- |
| JSON | A site's own form will arrive as data, and can use the same parser and its refusals. | Go literals: checked by the compiler, but a second path would be needed for sites. |
| Labels are keys of the catalogues | A site can reword a key, and add a language. All the existing keys stayed, so its stored wording still applies. Text that is no key is shown as written. | Five languages inside each file: it would break both, and put them all in the WebAssembly. |
| Fields, form and line are three lists | Vital signs have four orders: a flag's, the form's, the line's and the export's. An operation's line joins fields that are apart on its form. | One tree of items, as a Questionnaire has. It would have changed the lines of stored charts. The types are named as a Questionnaire's are, and its groups are rows with headings. |
| A few named FHIR shapes | R4's profile for vital signs, and a Procedure's period, are rules. | A template language for resources. |
| The engine gives the screens the descriptors | A site's forms will be in its roster. | A static file beside the catalogues. |

Rules that compare records stay in Go, with their own lists: what a write is weighed against, which kinds replace which, and what the daily report counts.

## That stored charts keep their meaning

6,000 random records of 34 spellings of kinds, each with up to 13 of 58 fields and odd values, went through the code before and after. That compared each line, its topics,
how it is kept, its times, and the FHIR and patients exports. 49 lines differed, in three ways:

- A fluid's amount, or a count of packs, in Arabic digits is now shown with the digits 0 to 9, as vital signs already were.
- A triage's scheme `start` is shown as `START`. A choice is now spelt as its option is, and any other value as it was written.
- An `addendum_to`, or a filing's `order`, that is not an id is now listed as not understood, as a task's `done` already was.

That comparison did not catch a slip of mine, since none of its values was `none`: I had typed a filing's `order` as an id, and the app writes `none` there for a dose under no order. Reading the screen found it.

The one renderer also ended a drift: after a discharge, an empty form of vital signs could be recorded, since the answer about its stay counted as a reading.

## A wrong guess

The test of every kind first failed by chance for notes, with no server. I suspected the topics. The test had drawn the chart once, and a chart follows a merged
wristband's notes only from the drawing after it learns of the merge. A live screen is drawn again, and the test now does that.

## Problems and devices, the first kinds to be added

Each is one descriptor, but the first needed one new idea in code: a `list`, whose records stand until another closes them. No Go or JavaScript names either kind.

- **A closing record names its item by identity,** which is its origin if a referral brought it. An event's id would do at one site. It would fail when two phones take in one file, since one copy is struck, and when the patient goes back.
- **A discharge ends nothing.** Listing only the latest stay's would hide a fixator that went home with its patient. The cost is a stale cannula on a patient who returns, which is shown with its date.
- **They travel in a file's History,** and the receiver makes them its own. Among the Current, they would make 0.8.0 refuse the whole file as damaged.
- **They do not show that a patient is present.** Another system may have stored records called `device`, and those must not begin a stay now. For the same reason, their lines keep any fields that the descriptor lacks.

The first screenshots had a plain "Taken out" beside each drain that was still in. It was the button, and read as the state. It is now "Take out", with a border.

A site's own forms still need a setting, a translation from a Questionnaire, and a way for a record to find the version that it answered: `kinds.Of` knows only what is built in.
