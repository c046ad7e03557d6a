# N1400: cloned hubs keep two groups of phones apart

**Found by** the simulator, in the story of seed 930196. Release 0.8.0 has it. **Fixed.** Nothing is lost, and no claim is false: each app says that it does not hear the other group.

**How it shows.** The site's best two hubs have both been cloned, and all four devices run. With no server, some phones stay unheard for the whole outage, though every phone can reach every other.

**Cause.** A hub exchanges posts with one other, the best that it has dialled. That joins all hubs only if each number is one device.
A phone never dials its own number, and keeps to whichever device of another's it found first. So the originals can subscribe at each other, and the copies at each other, each pair with its own members.

**Numbers.** The story fails on 3 seeds of 19, and on 6 of 40 with 0.8.0's code. With only the best hub cloned it failed on none of 24.

**Wrong guess.** The log names a clone as it does its original. So it looked as if one hub had heard a phone, and a second later had gone back to a report that was minutes old.

| Option, not built | Why not |
| --- | --- |
| Rank one number's devices by address | A phone that has changed network has two addresses too, and its members would keep trying the dead one. Nor does every phone know both. |
| A hub subscribes at both the hubs that it has dialled | Posts would cross the air more often in every outage, and with only the two pairs in reach they would still be apart. |
| A hub dials its own number at another address | It would join them. But hubs tell their peers apart by number, in the crew and in the live view, and all of that would have to go by device. |

**Fix.** Two rules, both only for hubs.

1. A hub that outranks two devices with one number chooses between them by address, among those that it has just found. Its clone then chooses the same one. Other phones are left alone, so none retries a dead address.
2. A hub gave up its own subscription when "that hub" had subscribed at it. That now goes by the addresses that each link's peer gives, since the subscriber may be the clone.

Of 80 seeds, 6 failed with only the first, and none with both.

**Test.** `live-seen-when-cloned-hubs-meet`, whose seed failed with only the first rule.
