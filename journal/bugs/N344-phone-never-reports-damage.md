# N344. `phone run` never said that its store was damaged

**Found by** an independent tester (a model).

**It showed** when 4 kB of a phone's folder was zeroed while 60 writes were only local. Two were gone, and neither the phone's log nor the site said so. Damage counts as losing the phone, so the fault is the silence.

**Cause.** The store's report went into the phone's status, which nothing printed.

**Fix.** The phone logs each line of it as it starts.

**Test.** `TestAPhoneWarnsOfTheDamageThatItStartsWith`.

**Cost.** None. The site is still not told, and says `whole`: no server ever had those writes, and the phone cannot tell which records the damage took.
