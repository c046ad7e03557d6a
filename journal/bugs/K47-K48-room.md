# K47 and K48. Promises end where the phones' room does

**Found by** the project's own records. **No fix is possible.**

**K47.** A phone that was away when a page closed has none of it. If any k phones are to bring that page back, one of those that were present must have all of it. With shifts and 16 MB, they have room for only so many hours of that. Photos are the same sum: k phones cannot hold more than k budgets. `promised_until` gives the time up to which the number holds, and large bodies are counted apart.

**K48.** A write is safe when it outlives any two phones. Once the phones' budgets are spent, that needs either more room or the loss of something that was called safe. So the write stays `stamped` and is not called saved, and its author keeps it beyond its budget, since that may be the only copy on a phone. `status` and the console warn from half full, with the day on which room ends.

**Tests.** `TestWhatIsPromisedFollowsWhatEachPhoneSynced`, `TestWhenRoomRunsOutItIsNewWritesThatStopBecomingSafe`.
