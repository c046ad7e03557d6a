# N52. Revoking a name again left another server's slip alive

**Found by** an independent tester (a model).

**It showed** with a name whose earlier phone was revoked already, a slip for the next, and two failovers. It is what B6 had left.

**Cause.** With no phone to revoke, the command cancelled only the slips that its own server had made.

**Fix.** It ends them by name, as `invite` does.

**Test.** `TestRevokingANameAgainEndsItsSlipsOnOtherServers`.

**Cost.** A roster record each time.
