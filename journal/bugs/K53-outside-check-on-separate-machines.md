# K53. The manual said that this version had passed on separate machines

**Found by** the project's own records. **Fixed.**

The sentence was written for 0.3.0, and left standing. It now names that release, and says that later ones were checked on one machine only.
