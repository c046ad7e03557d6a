# Running the engine in a browser

The app must be under 3 MB, open in under 2 s and show a write as local in under 100 ms, on a CPU slowed four times,
with the same Go engine and fold as the server.

## How it was measured

DevTools' CPU throttle slows a page's main thread, and the engine runs in a worker, so it would have flattered
everything. `web/test/speed/slow.js` instead stops the whole renderer process for 3 ms in every 4, and a spin loop in
the page reports the slowdown that resulted. The browser's storage process is not slowed, and the disk is a server's:
a phone's flash will add to every write.

`web/test/speed/measure.js` fills a real site with generated events, enrols Chromium 156 in one ward (about 90
patients), and times taps up to the frame that shows the result. Every run shared a 32-core EPYC with other work, at
load averages from 20 to over 200, so the slowdown varied, and each row is a single run. All events were written by
one phone, so the charts have no conflicts in them.

| Version | Events | Engine's store | Slowed | Open: median, worst of 10 | Chart: median, worst of 20 | Write at 60 a second: median, p90, worst of 80 |
| --- | --- | --- | --- | --- | --- | --- |
| First | 385,000 | 8.7 MB | 4.8 | 3,609, 4,417 ms | 102, 350 ms | 57, 84, 1,528 ms |
| `8a398b5`, ward scope | 785,000 | 9.8 MB | 4.0 | 2,314, 2,534 | 145, 1,782 | 62, 92, 720 |
| The same, no scope | 785,000 | 13.3 MB | 4.5 | 1,918, 2,180 | 121, 1,783 | 56, 88, 228 |
| Screens loaded beside the engine | 1,185,000 | 9.6 MB | 6.0 | 2,400, 2,623 | 131, 697 | 56, 74, 119 |
| The same, again | 1,185,000 | 9.6 MB | 4.2 | 1,881, 2,205 | 125, 443 | 47, 86, 528 |

So opening meets its limit at the median, with little to spare, and not at worst. Nine writes in ten meet theirs, and
the slowest do not. The engine's store never reached 16 MB in these runs. With the chart cache the browser held 32 to
40 MB. Installing, joining, syncing and filing 1,185,000 events took 44 and 46 s, unslowed, on loopback.

## Size

The module is 8.9 MB: 2.37 MB under `gzip -9`, and 1.96 MB under Brotli at quality 9. Everything else is 0.11 MB, sent
as it is. Either fits; Brotli saves 0.4 MB for each of 180 phones at every update. The app uses the browser's WebSocket
directly, to keep `net/http` out, and the build fails above 2.9 MB.

## Opening

I expected compiling 9 MB of WebAssembly to be the cost, and reading the store to be nearly free. A timeline of a 3.8 s
opening said otherwise:

| Step | Slowed |
| --- | --- |
| Loading the page's modules from the service worker | 0.9 s |
| Then starting the worker, compiling, and starting Go | 0.9 s |
| Reading the engine's store | 0.55 s |
| Reading the chart cache | 1.05 s |
| Decoding the cards, opening the engine, drawing the board | 0.35 s |

Records over 1 KB are now read only when wanted, and the worker compiles while the page loads: 1.7 to 1.9 s. Small
records are still read in one go, since the engine reads hundreds of them as it opens. Starting Go early too, passing
the keys across as one string, and drawing the board before the cards are decoded gave 1.4 to 1.7 s in the same short
test. The long runs above were slower than that, on a busier machine. The page's modules are the largest part left;
bundling them was not tried.

## Charts from pages

The engine keeps history in pages of 16,384 entries, each with a little of every chart, and a page takes 4.5 µs an
entry to decode even natively. Opening a chart from a million entries would take many seconds, so I did not build that.
The cabinet reads each run once and files the ward's entries by chart, and the folded board is stored too. A page that
only replaces runs already filed is not read. The price is the cache's size, which is outside the engine's budget.

A patient who moves in has a past that was not filed. It is fetched from the server; the phone's own pages are read
again only when there is none, since a ward's slices mostly lack those bodies anyway.

WebAssembly Go has one thread and no preemption, so any work delays a tap. The page therefore drives the background
work in 20 ms stints, and while a form is open only small runs are filed and nothing is folded.

## Ward scope, or none

With a scope the engine decodes each new page to cut it down, and a write that arrives then waits. That is the likely
cause of the worst times above, though I did not trace one. With no scope (`88c9896`) the worst write took 228 ms against
720, and the first sync 36 s against 48.

I kept the scope. Without it the phone prunes old bodies of its own patients, so an offline discharge cannot claim to
have seen an old move, and the fold would raise a false conflict and leave the patient on the board, just when there is
no server. That is reasoned from the engine's code, not measured. A rare wait seemed the smaller harm. Cutting pages in a
second worker would remove both.

## A full store, and the slowest writes

The runs above seldom or never met the end of a page, so they understated the worst write. `measure.js` now ends one during the live
traffic. It can also enrol a phone with no ward, which fills the engine's budget: runs get 85% of 16 MB, so 13.5 MB is
full, and the new page makes it prune. The browser then holds 103 to 130 MB, nearly all of it filed charts.

A trace showed three stalls for each page, unslowed: 330 ms to learn which charts it has, 660 ms to cut it once custody
let it go, and 300 ms to file it. The first two held the engine under an open form. Now the engine leaves pages whole
while a form is open and for 10 s after, and cuts them at a later sync. The work is put off, not removed: a tap in those
seconds still waits. The measurement never pauses that long, so it does not show that wait.

Two smaller things came from the same trace. Filing one entry sorted and encoded its whole chart again, and an open form
read the whole chart to look for news. And opening read thousands of small charts that it did not need.

Each row is two runs, with the old build (`5419887`) and the new side by side, on 1,190,000 events from seed 9102, at load
averages of 25 to 50 and slowed 3.6 to 5.8 times. They started from a copy of one prepared site.

| Phone | Build | Open: median (worst of 10) | Chart: median (worst of 20) | Write at 60 a second: median (worst of 80) |
| --- | --- | --- | --- | --- |
| One ward, 9.9 MB | Old | 1,514 (1,831); 1,602 (2,211) ms | 137 (1,016); 95 (980) ms | 43 (1,439); 42 (866) ms |
| | New | 1,460 (1,598); 1,522 (1,796) | 119 (1,141); 111 (991) | 45 (160); 42 (70) |
| No ward, 13.5 MB | Old | 1,365 (1,737); 1,989 (2,484) | 86 (670); 83 (1,031) | 40 (2,205); 46 (3,418) |
| | New | 1,216 (1,470); 1,824 (2,002) | 69 (623); 87 (1,117) | 41 (65); 44 (74) |

So one run in four still misses each limit at its worst. The gain in opening is within the spread of the slowdown.
Opening the longest charts is no quicker: it decodes and folds all of them.

## Reading the store against IndexedDB's rules

| Rule | What the store did | Now |
| --- | --- | --- |
| A browser may close a connection at any time | Every write failed until a reload. Worse, the engine takes a failed read for damage, and drops the page. | It opens again, without taking over from another tab. A read waits while the database cannot be opened. |
| Opening a deleted database makes an empty one | | Opening again never makes one. The app stops, and says that it was erased. |
| An exception does not abort a transaction | The requests made before it would commit: half of a sync. | It aborts. |
| An upgrade or a deletion waits for open connections | It would have blocked a later release. | It gives way. |
| Durability is relaxed unless asked for; quota aborts a transaction | Both were right, but quota was only imitated. | A test sets Chromium's real quota. |

That test first passed a write with a quota of one byte. Chromium goes by the room that it last saw until a write seems not
to fit, so the test now makes such a write first. The filed charts share the quota with the records, and are not given up
for them.

## The hang

`mishaps.test.js` failed once, at a load average near 300: the app took writes, but never showed that it was offline. We
had blamed the quota step, and 57 reruns found nothing. Only one wait could stop the screens and leave writes alone: the save of
the filed charts. Its first one falls at about the step that has the browser close the storage.

IndexedDB promises that a transaction ends in `complete` or `abort`. A bare page that wrote in a loop, while Chromium 156 closed
its storage over and over, got neither at the 7th close in one run and the 11th in another. The connection's `close` did fire,
so that now ends the wait too, and the transaction is made again. Writing the same changes twice is harmless.

| The real app, writing without pause | Runs | Forced closes |
| --- | --- | --- |
| Before | 4 | Hung for good after 1, 3, 2 and 1 |
| After | 3 | 100 each: no hang, no failed write, none counted twice |

The failed run left no trace, so that this was its cause is inferred from the symptoms.

## A second reading

**A write that waits for room.** After 10 s on a full disk the app gave an error and asked for another press, but the engine
still held the write. A change to the form was then dropped, as a second submission, under the word "Recorded". A new token for a
changed form would have recorded both doses. So there is no error now: the call waits, the form is frozen, and the page says why.

**An update overtaken.** A release that takes over deletes every other cache, even that of a later one still downloading. A
deleted cache goes on accepting files, so that one installed with none, and the app could not open without a server. The download
now checks that its cache is still there.

**Enter.** A browser submits a form at Enter, which a scanner presses after each code. So a scan recorded a transfusion before its
volume was typed. Enter now goes to the next field.

## Finding a server by its QR code

A link to the app's own address would need no decoder, but a blank server does not know that address, and an iPhone opens
links outside the home-screen app. The browser's `BarcodeDetector` is not in every browser. So the engine decodes, with
gozxing. That took the module from 1.97 to 2.42 MB compressed. As a module of its own it would not slow the opening, but
a trial was 1.0 MB under `xz`, which passes the 3 MB limit. It is tested through Chromium's fake camera, on a small, tilted,
blurred picture, and never with a real lens.

## The console test that failed once

No log of that failure was kept, so its cause is not proved. The released test passed 291 runs: 80 unhindered, 88 with
four copies sharing one or two cores, 60 with slow syncs, and 63 with its processes frozen at random. (Six more died together
as the browser started, most likely of the way that they were launched, and are not counted.) Holding each click for a second, in
case a redraw moved the button, did not fail it, and nor did seven runs beside 2,000 listeners taking ports.

What did fail it was a change in the machine's network, made in a namespace: 3 runs of 6 that began as an interface came up.
Chromium then aborts its requests, even on loopback (`ERR_NETWORK_CHANGED`), and the console stayed blank for good.
That would also meet an operator who plugs in a cable. The page now loads again, and 1 such run of 24 failed. There the
request for the page itself was aborted, which no page can mend.

Reading the console later found two more ways for it to stick, and neither is proved to be that failure. A card rested for
twenty times as long as its last answer took, so one stall of 5 s outlasted the test's 90 s; the rest is now at most 15 s. And an
answer that was cut short was taken for an empty success. The test then passed 8 runs on one core beside a busy loop.

## Two things that the design alone would have got wrong

**A dose that arrives under an open form.** The engine records what the phone held, not what the nurse saw. If another
nurse's dose syncs in while the form is open, the second dose counts as knowing of the first, and no alert is raised.
So the form shows what has just come in. One that arrives in the last quarter of a second before the tap is still missed.

**A lock is not enough for two tabs.** A frozen tab cannot answer a request to let go, so the new tab must steal the Web
Lock, and the old one may then wake and write. Each opening puts a random owner in the database, and every transaction
checks it first.

## Mistakes found on the way

- Screenshots showed the last write's "Recorded" still on the screen under the next, empty form.
- The content policy allowed only the app's own origin, which would have cut every browser off from a spare. No test had
  a second address; one does now.
- At each start every stored line of the board was folded again, in no order, with new records waiting among them. They
  are now rechecked only when nothing else waits.
