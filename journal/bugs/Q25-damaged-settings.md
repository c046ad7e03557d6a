# Q25: damaged settings stopped the native app

A review found it on 0.7.0. Its unsent write was never handed over, and on Android the only remedy deleted the records.

**Cause.** `native.Open` failed if the one copy of the screens' settings did.

**Fix.** There are two copies, and each mends the other. With neither, the engine runs on the site that was joined last, and the screens have a PIN that nothing matches, as if it had been forgotten. Starting with no PIN would have let anyone choose one. A file that only failed to be read is not replaced.

**Test.** `TestDamagedSettingsNeitherStopTheAppNorUnlockIt`.
