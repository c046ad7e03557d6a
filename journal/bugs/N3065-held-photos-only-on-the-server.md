# N3065: held photos died with the server, though its stick was `current`

**Found by** an independent tester (a model), before 0.9.0. After a raid, 12 saved photos awaited review and their phones were gone. Status said that nothing would be lost with the server. Six were.

**Cause.** Only 8 MiB of an author's are wrapped, so that a thief cannot fill the phones. When wrappers came in, the stick stopped keeping held records itself, and nothing counted those beyond the bound.

**Fix.** The stick keeps every held record that has no wrapper, and is `current` only then. `if_server_died` counts them, with a warning. To lift the bound for stamped records was no way out, since a thief with a server can stamp any number.

**Test.** `TestAStickAloneBringsBackWhatWasHeldBeyondTheRoomForWrappers` and `TestWhatAwaitsReviewInNoWrapperCountsAsLostWithTheServer`.

**Cost.** They stay on the stick after a decision. A spare and a mirror still lack them. The count errs on the bad side, since the phone that sent one may still have it.
