# Power cuts and 2,000 phones, on separate machines

## The questions

Both were written down before any machine was borrowed.

**A. Does a copied or safe write outlive power cuts that drop unsynced bytes on its holders and the server?** No real power cut has been tried since 0.3.0.
Disks are now encrypted, a server gets its key back from a phone, and summaries are stored. On one machine, loop devices share a kernel, a sync takes no time, and hubs are reached over loopback.
Seven small machines are enough: two servers, four wards, and an outside system.

**B. Do 2,000 phones on real sockets, and not short of CPU, find hubs, copy with no server, and rebuild as fast as in the drill?** In the drill they share one process and its cores with each other,
and most of the outage is skipped. [That left open](ten-times-judged.md#what-native-phones-added) whether their scattered copies came from a lack of CPU.
A hundred phones on each of 20 machines should be enough, which each machine's lag will show. The two servers get a machine each. The half-hour plan runs beside the two short ones, on a second such set.

The machines were virtual, and their traffic went through tunnels that used their own cores. Processors differ by up to a factor of two between them. Each figure is from one run.

## A. Power cuts

**Yes: no promise was broken.** The build was a132aad1, on seven machines of two cores with 1,500-byte packets. The clients and the judge were those of `check/`, started by a throwaway script.
Each site had eight phones in four wards. Only a blank server was given the kit. Disks were inspected on copies, so the product started on just what each cut had left.

### Copied writes

In each of six rounds, on fresh sites:

1. The server lost its power, and the phones wrote on for 4 to 9 s.
2. The three holders' machines lost their power at once. The author's followed half a second later, so that it could hear every acknowledgement. In one round all four went together.
3. The folders of the author and one other phone were deleted, and a blank server started.
4. Between 2 and 7 s later, every machine lost its power again. In two rounds that server was then wiped too.

In three rounds the holders' disks were capped at 400 operations a second, to widen the gap between a write and its sync.

| Site | Copied writes of the destroyed phones | Lost |
| --- | --- | --- |
| Only the author and two holders are on, so one copy is left. The holders write nothing of their own. | 2,014 | 0 |
| All eight write, and the author is also the best hub. | 1,645 | 0 |

No site ended with a gap. As a control, a build whose store never syncs ran beside them, on the same disks. It failed all six rounds, with damaged folders and no whole history. So the cuts did drop unsynced bytes.

### Everything at once, under load

Two sites, one of them with a spare, worked for seven minutes. Servers and phones lost their power together 36 times, and in seven of those the servers were wiped as well. There were five more cuts of one machine.
The last eleven cuts came with slow disks, 5 to 15 ms of delay and 0.5% loss.

All 43,846 safe writes are in the final histories, and all 678 folders verified. A locked server got its key back 64 times from a phone, and 26 times from the other server.
No board or chart that said `whole` lacked a record.

### What it showed about the checks

- `check/power-cuts.sh` had not run since disks were encrypted. It stopped at its first cut of a server, since it read that disk without the kit. It also gave the kit at every start, so no phone ever had to unlock anything. Mended, it passes its 60 cuts on seed 7702.
- The judge panicked when it printed any claim of promise 11.

Not tried: torn sectors, browsers, wrong clocks, a cut during an upgrade or a change of kit, or a history of more than 23,000 events.

## B. Two thousand phones

The fleet counted copied writes, but could not say how soon they were copied. It now times each write of the outage, and can play a long outage in real time.

### Phones found hubs in waves

`hubs-2000` has 600 writes a second and three minutes with no server. At the first try every phone found a hub, but the last needed 90 s. The sockets on each machine showed why:
one hub had 550 members at once, a second filled at 30 s, a third at 60 s, and a fourth took the rest at 90 s. The machines were mostly idle.

All phones ranked hubs alike, and a hub with 512 members hangs up on the next caller. That counts as a handshake, and at this size a phone leaves 30 s between its handshakes.
A phone that has one hub also forgets which others failed. So it would dial the same full hub for ever, and never get a second.

| Option | Verdict |
| --- | --- |
| Let a hub take every phone | Not built. One phone's radio would carry the whole site. |
| Dial the next hub at once after a refusal | Not built. It takes 5,000 handshakes where 2,000 will do, and the gap is there because such storms fill the channel. |
| Deal phones into groups by id | Not built. Colleagues of one ward would be on different hubs. |
| Deal wards into groups of about 400 phones, and rank a group's own hubs first | Chosen. It needs no message, since every phone has the roster. |

My first version would have cut the live view into islands, since hubs pass records on only to hubs that they are linked to. Phones on the server's list therefore keep the site's ranking, and all meet at its best two.
Only a unit test checks that, because a fleet has no apps. A site of up to 512 phones, or of under six wards, ranks as before. So a large site with few or very uneven wards can still meet the waves.

| `hubs-2000`, on the same machines and seed | f2b252dc | The same, with groups (3d5ca0e8) |
| --- | --- | --- |
| Seconds until a write is copied: median, p90, p99, worst | 0.2, 37.3, 84.8, 91.4 | 0.2, 0.3, 0.4, 1.3 |
| Members of the hubs in use | 550, 550, 520, 380 | 450, 390, 390, 390, 380 |
| Rebuild of 560,000 events and a backlog of 108,000, s | 8.8 | 5.8 |
| Writes matched by digest, of 704,264 | All | All |

In both, almost no phone had finished its first sync by the lead-in, so those rebuild times say little. Second hubs begin to be dialled after 100 s, as intended at this size.
Links between phones take no airtime in a fleet, so 2,000 handshakes on real radios will take longer.

### The rebuild

The plan `ten-times` plays the drill's scenario unchanged, with its ten emulated channels, and all 20 minutes of its outage in real time. The server had four cores of its machine's eight.
Every phone had settled by the lead-in, and no machine lagged by more than 0.5 s. The two runs had different machines.

| `ten-times` | f2b252dc | The same, with groups | [The drill](ten-times-judged.md#where-it-stands), on an earlier build |
| --- | --- | --- | --- |
| Seconds until a write is copied: median, p99 | 0.2, 52.3 | 0.2, 0.3 | |
| Rebuild, s | 52.3 | 48.5 | 40.8 |
| Server's CPU by then, s | 185 | 166 | 139 |
| Until it stopped saying `rebuilding`, s | 78 | 71 | |
| Peak memory, MiB | 855 | 845 | 1,043 |
| Writes in the surviving records, all matched by digest | 13,188,344 | 12,528,566 | |

**It was not as fast as the drill's figure, and it misses the target of 30 s.** The fleet's measure is also the kinder one: it ends when the backlog is stamped, not safe.
The server used 3.4 to 3.5 cores in all three, so the time follows its CPU. That gap is within what processors differ by. I did not run the drill on the same machines, whose disks looked too small for all the phones.
Giving the phones CPU to spare showed no gain. The backlog took the first 25 to 30 s, and the server went on saying `rebuilding` for over 20 s after it had every event. I did not find out why.

**The second run lost a machine by accident**, about 15 minutes into the outage, with 100 phones. Others' writes went on being copied as promptly. The server ended `caught-up`, with no gap and those 100 unheard.
It had 642,105 of their writes, where their share of the history before the outage is about 618,000. Their own record went with them, so nothing could check that every copied one came back.

In that run the slowest copy took 1.7 s. One write, due in the outage's first tenth of a second, was never called copied, and so shows as a wait of 1,200 s. It is in the export.
The dying server had probably made it safe, but the record cannot show that. Another 95 were made in the outage's last moments, and were still waiting when it ended.

Not tried: the loss of a hub or open apps at this size, mDNS, browsers, or a core for each phone. Twenty-five shared each.

## Cost

A took 4 core-hours, and B took 144.
