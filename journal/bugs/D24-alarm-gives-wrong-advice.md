# D24. The alarm said "Switch on the standby" beside a live server

**Found by** an independent tester (a model), on a revoked phone, and with a full disk after the server had changed its address.

**Cause.** Whatever kept this phone from being served was taken for the server's death, and only the address that the app was installed from was asked for its health.

**Fix.** A revoked phone that is linked has heard the server. Before it rings, the app asks every address that it knows, and says if the disk is full, or if the
site's own server is running and turns it away. `/healthz` may be read from any origin.

**Test.** The last two steps of `web/test/alarm.test.js`.
