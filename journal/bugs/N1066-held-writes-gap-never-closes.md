# N1066: a held write's gap never closes at a third site

**Found by** an independent tester (a model). **Open.** It came of N1013's fix. The third site has every record, and says that it lacks one.

**Cause.** The made-up term that stands for the write is passed on without the write's id.

**Test,** expected to fail: `TestAHeldWritesGapClosesAtAThirdSite`.
