# G9. `setting zone` took a name that only this machine knew

**Found by** an independent tester (a model).

**It showed** with `posix/Africa/Nairobi`: a replacement with no zone files counted the report's days in UTC.

**Cause.** Go looks in the machine's files before the program's own, and has no way to ask only the latter.

**Fix.** `service/zones` has the names that the program carries, and the command takes no other. A site that has stored such a name is read by the shared one, on every machine. `localtime` says nothing of which zone was meant, so it counts as no zone.

**Tests.** Those of `service/zones`, and a refusal in `e2e/patient_list_test.go`.

**Cost.** A zone that a later Go adds must be added to `names.txt`. A zone's rules still come from the machine, where it has them.
