# Rehearsing a rebuild, and a phone's file

## The problem

Nothing on a real site showed that its phones could rebuild it. The server's count of copies is the phones' own word, and a
phone checks one run and one share at each sync: at six weeks, about a week for a full pass. A rehearsal has to use the real
phones and the real code, and must not fence them, since a second server with a term would take the site over.

## How the scratch server reaches the phones

Only the last of these was built. The others were ruled out by reading the code.

| Option | Why not |
| --- | --- |
| A second server on another port | Phones would have to learn its address and keep two links, in a browser too. |
| The real server asks, and files the answers apart | Its planner would be going by its own roster, extent and reports, which are what a fire destroys. Every part that fetches would need a second destination. |
| Ask each phone for hashes | It proves that phones can read their disks, and not that the planner and the decoder can make a history of them. |
| **A blank server that never opens a term, relayed through each phone's live connection** | |

The protocol already let a server with no term take a report and ask for history, to save time in a rebuild. So the blank server differs in five
places: it opens no term, has a bounded extent, does not wait for most phones, drops no silent session, and makes way. The phone keeps a second link, on which it takes
only messages that read. Relayed messages do not count as signs of the real server's life: a busy phone would stop pinging it, and be dropped after 40 s.

Two things were added beyond a rebuild:

- **An audit.** A rebuild asks one holder for a page, so it would pass with every other copy rotten. Each phone therefore reads all its
  duty and shares against their seals, about 1 MB in each quarter of a second. That costs one small message.
- **Parts of 64 pages.** A rebuild of six weeks peaks at 567 MiB, and two ledgers would pass a 1 GiB server. Each part costs every phone a handshake. Memory at six weeks was not measured.

## What it costs live writes

Rehearsals ran without pause through a drill's lead-in, as `bench/rehearsal.py` does, and every one that ended matched. Times are in ms, from due to stamped, on all phones.
The machine was shared, at a load of 15 to 350 on 32 cores. Rows that are grouped ran side by side, except the first group.

| Site | Rehearsal | Median | p99 | To safe, p99 | One rehearsal, s |
| --- | --- | --- | --- | --- | --- |
| `rehearsal.json`: 180 phones, 1.2 million entries, 20 Mbit/s Wi-Fi | none | 18 | 72 | 384 | |
| | as built | 38 | 92 | 384 | 24 to 30 |
| | not making way | 40 | 127 | 413 | 24 to 32 |
| The same, later | none | 18 | 64 | 381 | |
| | as built | 38 | 85 | 374 | 26 to 32 |
| The same, at a load of 200 to 350, with no run beside it to compare | as built | 44 | **248** | 615 | 30 to 38 |
| The same with 6 MB on every phone | as built | 39 | 99 | 402 | 25 to 39 |
| 40 phones, half in pockets, with photos | none | 16 | 30 | 374 | |
| | as built | 29 | 52 | 356 | 22 to 23 |
| `slices-only` at 150,000 entries, custody off | none | 16; 18 | 137; 138 | | |
| | as built | 20; 23 | **179; 182** | | 8 to 15 |
| | one scratch job at a time | 23 | **197** | | 10 to 13 |

The scratch server has its own pacer, which keeps one short queue on the air: that is the 20 ms on the median. With the real server's
transfers beside it there are two. So it asks for nothing while the real one has any, which took 35 ms off the p99 and made the rehearsal no slower.

The site of slices misses 150 ms. It is at 137 with no rehearsal. My guess was the scratch server's decoding on two cores, but one job at a time did not
help, and that change was dropped. The cause is not known; phones that cut slices for the rehearsal while their users write are the next suspect.

## A phone's file

**Who can read it.** The reader may be a replacement that the phone has never met, so the key cannot be a server's own, and the root key is on no server.
Every server already derives one copy key from the kit. The handover key is derived from that, and its public half goes on the roster once, as a setting.
The price is that a stolen server can read such files for ever.

**Whether the phone is heard.** "As if the phone had connected" would say yes. But a connected phone is fenced and declares its outbox as of now, and a file can be
a week old. Counting it would give a `whole` with later writes still in an ambulance. So a file ends `gaps`, and the site stays `caught-up`.

**How it gets in.** Opening a phone engine on the file's contents would reuse the most code, but it needs the phone's secret key in the file, and the server would count
its copies and release others against them. The server takes runs, shares and writes directly, through the same checks. The file is read twice, so that a damaged one changes nothing.

| Encryption | The app, compressed |
| --- | --- |
| None | 2.31 MB |
| `crypto/hpke`, the first that was built | 2.50 MB |
| NaCl's sealed box and secret box | 2.43 MB |

HPKE brought ML-KEM and SHA-3 with it. NaCl's X25519 still goes through `crypto/ecdh`, which brings the NIST curves.

## The board's rows

A row's standing takes a read of its chart, so it is worked out only while the site lacks something, and kept until the row or the site's gaps change.
With 15.7 million entries missing, the first board took 19.1 s of CPU with it and 20.9 s without, which is noise, and the next took under 0.1 s either way.
