# N4670. After two days with no server, the replacement is slow, and passes its memory (open)

**Found by** the drill `two-days-dark`, in one run on `2be14f5b`.

**It shows** once 162 phones come back with 18.6 million copies of 48 hours' writes. The replacement had 2.07 million entries after 565 s, and listed none as missing. Its peak was 1,589 MiB, of 1,024.
Four minutes later every screen still lacked some record, and its board had a discharged patient. It kept both its cores busy for the quarter of an hour until we stopped it, so the drill never compared its history with what was written.

**Cause,** from one dump of its stacks. It was still checking the phones' carried copies against its history before releasing them, reading pages and checking signatures for each holder. What took the memory is not known.
Nor is it known whether the board was wrong, or only behind, or lacked a discharge from one of the 18 destroyed phones. The drill's own process was short of cores, and the server opened 13 terms for having stood still, so the times are rough.

**Not fixed, and no test.** The run takes two hours and 48 GB, and ended too late for either. A likely change is to check each author's writes once, and not for each holder.
