# N1600 and N1601: one phone with little room

**Found by** filling a browser's storage at a site of eight. **Fixed.**

## N1600: no picture was coded

A picture was coded only if enough phones had room for the shortest shares that keep it thick. That length came from the count of all phones, and at a site of eight it takes all eight.
So with one small phone, pictures stayed as three plain copies, and a raid could take them. The same happened at any site where many phones were smaller than the rest.

**Fix.** If not every phone has room, the phones that do take longer shares (`Album.codeFor`). Their number also sets how wide the code is.

| Small phones | Of 20 pictures, a third of the others returned, before | After |
| --- | --- | --- |
| 1 of 8 | 13 | 20 |
| 25 of 40 | 3 | 20 |

## N1601: pictures filled a lowered budget

Shares were cut no shorter than that least length, and a plain copy never moved. A phone whose storage had filled was left with no room for records, against promise 15.

**Fix.** Such a phone is released from whole shares of the pictures that stay thick without it. Its plain copies are made again on phones with room, and then released.
Asked to come down to 150 kB, it stayed at 302 kB with shares, and at 685 kB with copies. Both now come down, and every picture outlives any two other phones.

**Rejected:** to cut until a picture is only sound. At a site that is full all over, the next leaver would then set off three plain copies of each, which take more room than was freed.

**Tests.** `TestPhonesWithLittleRoomKeepNoPictureFromBeingCoded` and `TestAPhoneWhoseRoomHasFallenIsRelievedOfItsPictures`.
