# Pictures on the screens

## The problem

A form took one photo, shrunk to 300 kB, so an X-ray could not be kept. A chart showed its newest picture as a data URL, and listed the rest by name.
Nothing could be zoomed or compared, and a referral left every picture behind.

## Decisions

| Question | Chosen | Turned down |
| --- | --- | --- |
| How does a file cross to the screens? | As bytes after the call's JSON, handed between threads without a copy. | Base 64 in JSON: a third larger, and copied as a string at each step. The stored body is still JSON, since the API and the `jsonl` export return it. |
| Where do previews come from? | Each phone makes its own, and keeps the last 48 in the page's memory. | A small JPEG in the photo's record: every phone of the ward would be sent and keep it, and it would be larger than fifty other records. A store of their own: one more thing to encrypt, budget and erase. |
| Where is a fetched X-ray kept? | In the engine's memory, 32 MiB at most. Photos stay in the chart cache. | The chart cache, which is smaller than one X-ray. It sheds the least recently used first, so every idle chart would have gone before the picture did. |
| How does a chart know that a picture is still to come? | It asks for the picture's chart with no recent entries, and reads the answer's tally. | Fetching it: up to 12.5 MB to learn one bit. A new message. |
| What is decoded, and how? | `ImageDecoder`, from bytes. A `Blob` only where that is lacking, as in Safari. | Blobs and object URLs everywhere. Chromium may move a large blob to a file, unencrypted. I did not see it do so on this machine, which has too much memory. |
| How is it zoomed? | A canvas of the pane's size, drawn from the decoded picture. | A canvas of the picture's size in a scrolling box: a second full copy, and no pinch. |
| How do pictures travel in a referral? | As bytes beside the compressed JSON, which has their hashes and so signs them. | Inside the JSON: base 64, then deflating what does not shrink, on a phone. |

A body may have 16 MiB, and has its file in base 64, so a file may have 12.5 MB.
An attached file is kept byte for byte. That keeps any place or name inside it, which the manual says. Removing those without touching the pixels would also have removed which way up it is.

## What went wrong

`createImageBitmap` of a decoded frame, in Chromium 156, turns a picture as its camera asks but keeps the unturned width and height, so a portrait X-ray was squeezed.
All eight orientations were compared with the decoding of a `Blob`: drawing the frame on a canvas agrees in each. The browser test has one, and failed before the change.

The first screenshots had "Nothing is missing from this chart" above a picture that had not arrived, and the chart knew of a late picture only if it had tried to fetch it. That is why it now asks.

## Not known

Nothing here has run on a physical phone, or in Safari. The memory that the largest picture takes on its way through the engine was not measured.
Asking whether a picture has come makes the server read its body.
