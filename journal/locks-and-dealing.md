# Locks, and dealing keys

**The problem.** Five bugs of 0.7.0 (Q7, Q15, Q16, V2 and V5) had two causes. Keys followed a server's certificate, and not the kit in force.
And a disk has three locks, while servers told each other of two, and only one server knew that a shift still lacked the secret.

**What was built.** `Server.dealer` goes by the roster. `unlock.Lock` names the three states, `DiskLock` is the leader's one judgement, and other servers take their leader's.
The wait for other shifts is a `Dealing` on the roster. The options that lost were argued, and not built, so they have no numbers.

| Option | Why it lost |
| --- | --- |
| Phones keep every kit's secret | A phone that is stolen later would open every disk from before the change. It does nothing for holders' copies. |
| Send new keys down the open link | Nothing says when they are stored, so the disk could be locked before any phone could open it. Dialling again reuses the report that already proves that. |
| A `Dealing` for each phone | A record on every phone for every phone, at each change. One each quarter of an hour costs a replacement at most that much of its day's wait. |
| No `Dealing` means that the wait has just begun | A replacement at a site that changed its kit under 0.7.0 would yield to the old secret again. So none means that it is over, and a replacement that is made in the middle of 0.7.0's wait still locks at once. |
| Loosen a lock whenever the roster lacks the server's kit | One revoked phone that came first would loosen it. It takes three phones that hold the earlier secret. |
| A standby locks at once | In an upgrade no phone could unlock it. |

**What was left.** Both have since been taken up, in [R16](bugs/R16-one-phone-opens-a-server.md) and [R7](bugs/R7-false-web-app.md).

- A revoked phone that is kept offline still opens a stolen server until the kit is changed. A secret for each revocation would start the wait for other shifts, and a trip to the standby, each time.
- A false web app. A worker that checks updates against the roster would not be enough: a browser replaces the worker's own script from whoever has a certificate for the address, and the old worker cannot prevent that.
  So only a new TLS authority closes it. That is from reading, and no false app was built.
