# N591. The simulator demanded a term of a server that no roster could reach

**Found by** the soak, at seed 1103372 on bef5311e. The fault was in the judge.

**It showed** as "no server is stamping", after a mission had been closed.

**Cause.** Five of six phones had erased themselves, as they should. The sixth was revoked, and had lost its roster. A blank server learns who the site is from a phone,
so it could open no term. The judge asks a stamping server which phones are still to be erased, and so waited for ever.

**Fix.** With no stamping server, a closing is also over if every phone that is left was revoked by the server that saved the archive, and has an empty roster.
Revoked phones were never expected to erase themselves. Any other phone, or any record of a roster, still demands a server.

**Test.** The story `closing-leaves-only-a-phone-with-no-roster`.
