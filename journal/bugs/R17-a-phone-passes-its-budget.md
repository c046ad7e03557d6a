# R17: a phone with a budget of 16 MB peaked at 23

**Found by** a drill. **Open, and no test shows it.**

**R17's likely cause,** by reading and not by repeating it. Duty and shares may take 76.5% of the budget, which is 12.2 MB. Carried writes may take 4 MB, and duty is then taken as if they were not there.
Unanchored indexes may take 4 MB more. The store allows itself 15% of the budget, or 2.4 MB, beyond whatever is live. That comes to 22.6 MB.

**No fix was built.** Each excess ends a loss or a stall: a rebuild needs the carried writes' room to make those very writes safe, and dropping the indexes was N581.
