# N1403: a picture stays stamped at a whole site

**Found by** the simulator, with `-pictures`, at seed 120120965. **Fixed.**

**How it showed.** At a site of three phones, three minutes after the faults ended, the site said `whole` and a picture was still stamped. So was every later write.

**Cause.** The picture's run had rotted on the server's disk. Until it was sealed again from the decoded page, the server held the picture and had no large run of it.
It told large bodies from records by their runs, so it took this one for a record, and sent it to a keeper among the ordinary copies. Those leave blobs out.
The keeper could neither confirm that nor decline it. It was late for ever, and a late keeper is sent nothing. At a site of three, nothing became safe again until that phone reconnected.

**Fix.** Ordinary copies go by what an entry is, and not by what is stored: they never include a picture with a blob (`Ledger.WithoutBlobs`). The story failed on 7 seeds of 100, and now on none.

**Wrong guess.** That the revocation of the first server mattered. `-shrink` removes that line, and leaves the damage to the disk.

**Test.** The story `pictures-that-rot-on-the-server-stop-no-keeper`.
