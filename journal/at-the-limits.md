# At the limits: the full-size runs

## The questions

Thirteen scenarios of `bench/scenarios` had never been played to a verdict at full size on this line of work. For each: does it finish, stay within its server's memory, keep its promises, and lose no write that is over ten minutes old?

Each needs 8 to 32 cores to itself for 10 to 40 minutes, so one shared machine of 32 cores cannot answer in a day's work. The seven scenarios with few writes or a long history get a machine of 8 cores each. Those with 60 writes a second starve on 8, and take turns on one machine of 32.
