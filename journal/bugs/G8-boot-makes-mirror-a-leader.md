# G8. A mirror that was set to start at boot came back as a spare, and took over

**Found by** an independent tester (a model).

**Cause.** `boot install` knew only `--listen` and `--copy`, and nothing recorded how a folder had been served. `--url`, `--peer` and `--no-mdns` were lost in the same way, also when the console's first run installed the service.

**Fix.** `serve` notes its flags in the folder's `launch` file. `boot install` starts from those, takes the same flags to change them, and prints the command line. One function defines the flags for both.

**Not chosen.** Having `serve` itself remember `--mirror`. Starting without it is how a mirror is made the site's server.

**Test.** `TestAServerStartsAtBootAsItLastRan`.

**Cost.** One small file. A folder that only an earlier release has served has none, so its flags must be given.
