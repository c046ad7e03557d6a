# N945: a hub that turns slow jams the channel for good

**Found by** the drill `hub-turns-slow`. **Open, and new since 0.7.0.**

| Build | Writes not copied, 68 s into the outage | The replacement, which starts at 70 s |
| --- | --- | --- |
| 0.7.0 | 315, and falling | Rebuilt, with every promise kept |
| b84d5595 | 3,633, and rising | No entry after 100 s |

Each is one run, side by side on a loaded machine. Two other runs, before and after R30's signed words, had no entry after 350 s.

**Likely cause,** not confirmed: [R8's fix](R8-a-full-channel-stays-full.md) has phones stay with a late hub during a jam. Here the hub is itself the jam. That fix was tried on this scenario only as a draft.

**Test.** Only that drill, which CI does not play.
