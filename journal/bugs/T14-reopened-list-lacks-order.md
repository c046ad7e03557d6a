# After a reopening, To do lacked new orders

**Found by.** An independent tester (a model).

**How it showed.** Orders that had been shown as due were gone for up to a minute, with no warning.

**Cause.** Folding a colleague's order is put off for some seconds. A save in that time stored the chart with it, and the board without.

**Fix.** The board is stored with its unfolded lines, which are stale at the next start. Boards of earlier releases are folded afresh. A board whose lines have waited over 8 s, as they do under a form, says that it is unchecked. Waiting to save until no line is put off could starve a busy ward of saves.

**Test.** `TestAnOrderThatWasStoredUnfoldedIsOnTheListAfterAReopening`.

**Cost.** One fold of the whole board at the upgrade.
