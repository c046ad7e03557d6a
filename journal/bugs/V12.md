# V12: some wrong PINs and commands were not logged

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** A removed carer's PIN, `import` and `report` left no line. A review (A7) found the wider fault: guards were lists of names, and what was on no list was let through unlogged.

**Cause.** Only the API's routes had a wrapper that logged. A sign-in returned early for an unlisted name.

**Fix.** Four tables, whose rows must say who may ask and what is logged: `api/routes.go`, `control/routes.go`, `app/calls.go` and `maySend` in `server/roles.go`. What has no row is refused.
So a holder is now refused the app's four checks and `admit`, and a handover file, an import and the taking in of a referral are logged. The app logs only what it has answered.
Every failed sign-in is logged. A name that was never a carer's is left out, since it may be a PIN in the wrong box.

**Not logged.** A wrong token or kit: anyone in reach could fill the log, which has a limit of room. Nor is `phone handover`, which only reads a phone's files.

**Tests.** `TestCommandsThatShowOrBringInRecordsAreLogged`, `TestAHolderIsRefusedEveryCallThatCouldShowARecord` and `TestEachWrongPINIsLoggedOnceThoughItIsHandedOverTwice`.

**Cost.** Up to two more entries for each carer and phone in 12 hours.
