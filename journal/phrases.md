# The engine speaks in codes

## The problem

About 320 sentences and fragments were English strings in `clinic` and `service/app`. They were joined with `+`, stored in the app's board, compared with `==`, and sent out by the API, whose text is documented.
The app's module had 20 kB to spare, so it could carry neither catalogues nor a message library.

## Options

| Way | Verdict |
| --- | --- |
| A tree of structs: a code, and a map of values | Not built. It cannot be compared or joined, so about 150 call sites and the stored board would have changed shape. |
| Keep the English, and add a code beside it | Not built. Each sentence would be written twice. |
| **A string type with messages marked inside it** | Chosen. The marks are Unicode noncharacters. Any Go `string` that goes in has them replaced, so users' text cannot become a message, and the compiler finds each place that forgets. A board stored by 0.6.0 is still valid. |

Phrases are worded at two edges: `web/app/phrases.js`, as each answer arrives, and `service/english`, for the API and exports. No screen changed.

## What it cost

Every older test of the English text passes through the catalogue with its expected words unchanged, but for one: a record with no known author no longer ends in "()".
In a profile of one line of vital signs, wording is a sixth of the time, and making the phrase the rest. The module did not shrink: calls with boxed values take as much room as the sentences did.

## Wrong guesses

- We expected `clinic` to shrink by hundreds of lines. A sentence and its code take one line each, so it grew by eight.
- We first looked up stored words with no field. "left" is both a side and a way of leaving, and no other language has one word for the two.
- Isolating each part for right-to-left text put brackets the wrong way round. Only the run of a person's own text is isolated now, with a leading decimal point kept inside, so that ".5 mg" cannot read as 5.

The translations are a model's, and no speaker has reviewed them. Errors from below the app, such as a server's refusal or a mistyped join link, are still English.
