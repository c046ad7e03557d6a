# The standby, and retiring a phone

From the printed card, the way to a rebuild was about 14 actions, and the rebuild itself half a minute. All figures here are from a
32-core machine that was shared with other heavy jobs.

## When a standby takes over

| Option | Verdict |
| --- | --- |
| A folder on which `serve --kit` has run | It nearly works, but beside a live server it becomes a spare and copies every record. A box in a store room should have none. |
| Lead when the server is silent, as a spare does | Not built. A standby that cannot hear the server, while phones can hear both, would draw phones from it. An app that has just opened takes whichever address answers first. |
| Lead when a phone's request has been held 2 s | Not enough. The WebSocket client does not end an upgrade that it has given up, so a phone that found the server leaves its request open. That came from reading how the dial is cancelled. |
| **The same, and the phone then speaks** | Chosen. Its `Hello` is kept, and played to the new leader, so the phone pays for no second handshake. |

A standby has no roster, so it cannot check who calls. A false call costs little: it leads with nothing, opens no term, and goes back to
waiting when a server outranks it. So "standby" is not a stored state. It is a marked folder whose store is still empty.

The server learns of a standby from its signed introduction, which can be played again, so that never changes a known one. Only an
answer at the standby's own address counts as a try. The verdict goes back in the server's answer, which is how the standby can say "ready".

`lifeboat standby` is given no server's address, and mDNS finds it. A server on loopback announces nothing, and making it do so would open
a UDP port on every interface. It leaves its address in a temporary file instead.

## What it costs

Chromium delays a new WebSocket by up to 5 s once many have failed, so a second dead address would bring that on sooner in a short restart.
Phones therefore dial standbys only after 2 s with no server. Three browsers, on loopback, after 15 s with no server; seconds from the process's start to `whole`:

| Replacement | Four runs |
| --- | --- |
| At the old address; phones know no standby | 1.6, 3.9, 2.4, 2.2 |
| At the old address; phones know one that is off | 2.5, 3.9, 2.3, 2.4 |
| The standby | 3.8, 4.1, 5.2, 2.2 |

So the standby costs about its 2 s of waiting, and knowing one costs nothing that four runs can show. The browser test's own pairs were 1.8 and 3.2, then 0.7 and 2.6.
Across two network namespaces, with command-line phones and an address that answered nothing until the start, it took 2.4 s. The site was tiny in all of these,
and none had a radio: the ARP requests of 180 phones for an absent machine are not measured.

A ping has two more bytes: the phones that a rebuild still needs, and the bits of lost protection. There is no new message in a rebuild. A phone that
is never quiet for 2.5 s sends no ping, and so learns of these late.

## Start at boot

`kardianos/service` covers the three systems. Its own systemd unit restarts after 120 s, so it is given another. The program is copied first,
since on the day it is likely to be run from a stick.

The units had passed `systemd-analyze verify`, and tests that ran their commands. The first real boots (`scripts/boot-trial`: Debian 12, QEMU with no
acceleration) still found two faults, and neither could have shown without one.

| Found | Cause | Now |
| --- | --- | --- |
| `lifeboat standby` said that no server answered | The machine had a fixed address and no gateway. The mDNS library's client opens its socket by the default route, and fails before it looks at the interface that it is given. That had been written down as a limit. | A one-shot query goes out on every interface. |
| The stick was never mounted, and nothing was logged | udev runs rules in the order of their names. Ours was `60-lifeboat`, and the label that it matches is read by `60-persistent-storage`. | It is `99-`. |

After that the trial passed with a FAT32 stick and with an exFAT one. From power to `whole` the standby took 30, 31 and 58 s, most of it the emulated boot.
From pulling the stick until it was back and current took 50 s and 21; how much of that is emulation was not looked into.

## On separate machines

Four virtual machines: two with three Chromium browsers each, and two that took turns as the server. Each server's machine was destroyed, so its address
went silent, and every browser wrote a note in each outage. The phone that had written the 120,000 events was destroyed with the first server.

| In this order | Outage, about | Charts in use | The last note said Saved |
| --- | --- | --- | --- |
| Standby | 110 s | 4.3 s | 3.2 s |
| Kit, at that standby's address | 60 s | 2.8 s | 3.0 s |
| A second standby | 180 s | 4.2 s | 4.1 s |
| Kit, at its address | 70 s | 3.4 s | 4.3 s |

The count of events rose by six each time. The machine that was about to serve was already up, and refused connections, where one that is switched off
is silent. A browser's attempt at a silent address lasts 8 s, so either kind of replacement may wait longer for it.

## Retiring

Revoking and then releasing would have needed no new state, but a revoked phone's outbox goes to review, and it stays an exception to `whole` for ever.
With a quarter of the staff leaving each week, nobody would read the exceptions. So a retiring phone stays a member whose copies do not count,
the usual repair moves its duty, and it is revoked only once it has erased itself. The phone makes the last check, since a write may cross the release.

What went wrong:

- The app has two databases, and the first version deleted one. The browser test found that.
- A retired phone was never an exception to `whole`. The simulator's 72nd seed had a copy of one take a write afterwards, and a replacement that heard the copy vouched for it.
  The erased phone now says what it is on each connection. The first fix went by the last connection, and the same seed broke it, with the erased phone
  coming after its copy. The server now keeps the boots that have not said so.

With standbys and retirements drawn six times as often as usual, 1,500 schedules had 479 in which a standby took over and 258 in which a phone retired. One failed, and
its story had neither. The simulator models the standby's rule, and does not run the host's code for it.
