# N4590. The drill said that every promise held when care was never ready

**Found by** a review of the checks.

**How it showed.** A report had "care ready: not reached", and ended "PASS: every promise held". `--strict` passed too.

**Cause.** The verdict held only waits to their limits. Screens that stay wrong need cause no long wait, as when doses stay in doubt. A board that never came right was left out as well.

**Fix.** Care that was never ready is a miss, if the screens were seen to be wrong over 3 s after the start. So is a board that was not right 3 s after the rebuild had settled.
If the drill only stopped watching too soon, as with `watch_s` at 0, it passes and says that care was not watched until it was ready. A series of drills says the same.

**Tests.** Four rows of the table in `missed_test.go`, and `TestCareIsReadyOnlyOnceAPlantedFaultHasEnded` for the new `care_wrong_s`. A real drill with two fading phones ended "MISSED promise 13 (care_ready_s of server B had not come after 24 s)".

**Cost.** Fewer drills say "every promise held", and no drawn one is watched for long. Care that is ready late is still no miss, since no time is promised for it.
