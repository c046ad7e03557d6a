# U15: phones never found a replacement that had two networks

**Found by** an independent tester (a model).

**How it showed.** With a satellite link as its first adapter, a replacement at a new address heard no phone, although `--url` named the wards' network.

**Cause.** It announced itself by mDNS only at the machine's first address.

**Fix.** It announces itself on every network where it listens, each with its own address. Going by `--url` would have passed the script, and failed wherever that flag is left out or has a name.

**Cost.** Devices on the other network can see the announcement. `--listen` with one address prevents that.

**Test.** `TestAServerIsFoundOnEachOfItsNetworks`.
