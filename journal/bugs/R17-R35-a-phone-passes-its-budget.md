# R17: a phone with a budget of 16 MB peaked at 23. R35: slow keepers

**Found by** a drill and the simulator. **Both are open.**

**R17's likely cause,** by reading and not by repeating it. Duty and shares may take 76.5% of the budget, which is 12.2 MB. Carried writes may take 4 MB, and duty is then taken as if they were not there.
Unanchored indexes may take 4 MB more. The store allows itself 15% of the budget, or 2.4 MB, beyond whatever is live. That comes to 22.6 MB.

**No fix was built.** Each excess ends a loss or a stall: a rebuild needs the carried writes' room to make those very writes safe, and dropping the indexes was N581.

**R35.** `copies-of-a-backlog-fill-the-room-there-is` now passes on 30 seeds of 30, where 11 failed. It is not known which change did that. `keepers-that-fall-behind` failed on 1 of 15, and was not worked on.
