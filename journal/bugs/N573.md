# N573: a phone erased a record that had just become readable again

Fixed. Simulator seed 1202614.

A phone reports a run that it cannot read as a bare index. At a closing the server releases a bare index of written-off positions. If the run became readable while that release was on its way, the phone
erased a body that the archive lacked.

The last `Erase` now repeats the holdings that the server went by. A phone that has more bodies than those reports again, and erases nothing. The story is `run-readable-again-as-erasure-comes`.
