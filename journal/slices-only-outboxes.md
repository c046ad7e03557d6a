# Why `slices-only` has nearly all of its history in outboxes

One run of `slices-only` entered its outage with 295,200 writes that were not safe, and one run of 0.7.0 had 34,521. That looked like a regression, and it is none. We changed no code.

## The cause

The scenario turns custody off, which only the test harness can do. A write is then safe once three phones happen to hold it whole. A phone with a scope cuts a finished page down to its own charts on arrival, so it holds
whole only the entries that it is sent before their page is made. The drill's history syncs at the ends of pages, so few are sent that way, and their authors keep the rest. [We had seen this before](untried-sites.md#writes-that-never-became-safe).

With custody on, a phone does not cut a page that is its duty, and shares count too.

## The runs

Each figure is one run, on a loaded machine: the writes that were neither safe nor copied between phones, early in the outage. The small site has 12 phones, 19,000 events, 4 writes a second and pages of 1,024.

| Scenario | Seconds into the outage | 0.7.0 | Now |
| --- | --- | --- | --- |
| `slices-only`, with 0.7.0 run again | 30 | 291,886 | 292,625 |
| The small site | 4 | 18,039 | 18,013 |
| With custody on | 4 | 0 | 1 |
| With custody on: mixed scopes; no scope; three phones | 4 to 5 | not run | 0; 2; 0 |
| `full-phones`, which has custody on and too little room | 30 | 25,345 | 26,388 |

In the small runs with custody on, phones carried at most 61 copies for each other, so the low figures are not the work of quick copying.

We do not know why the first run of 0.7.0 differed. It sent 4,536 MB of routine traffic, against 619, so its syncs must have carried loose entries. Our first guess was that a sync waits only 20 s for a page to be made,
but some of its syncs took less than that. A new term during the history would move the ends of pages away from the syncs, and would fit. We did not test that.
Another wrong guess was that phones now fill sooner. A first small copy kept the usual size of page, so it synced in the middle of pages and showed nothing.

## `thin`

It loses writes for good, since custody is off and phones are lost. A copy with 30 phones and 85,855 writes lost 6,819 on 0.7.0 and 6,719 now. Each build listed as many missing as it had lost.
