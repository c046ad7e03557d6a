# N602: a restored app showed its own dose as due

Fixed. A tester (a model) found it on real processes.

With no server, a nurse records a dose, and colleagues see it. Her phone is then restored from an earlier backup. It said that the dose was plainly due, and its form gave no warning.

**Cause.** The app skipped every post that bore its own phone's number, on the assumption that it already had those.

**Fix.** It skips only what is in its outbox. It remembers which of its own writes came as posts, because it would otherwise label them "Saved". The same rule covers a damaged outbox and a clone, though neither has a test of this.

**Test.** `TestARestoredPhoneIsShownTheDoseThatItsBackupLacks`.
