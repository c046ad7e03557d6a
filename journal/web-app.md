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
