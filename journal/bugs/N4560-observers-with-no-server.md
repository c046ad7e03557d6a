# N4560. With no server, a board does not know who has only taken vital signs

**Found by** the tests of [N4450](N4450-visitor-who-took-vital-signs.md), of which it is the rest. **Open.**

**How it shows.** With no server, another ward's nurse records only vital signs or a note, and then gives a dose out of reach. The ward's board has the dose as due until the chart or its form is opened. Those warn, but only once her phone has been silent for up to 25 s.

**Cause.** A hub sends observations only to phones that have the chart open, and a form does not call their authors through a hub.

**Tried.** Calling them took 2 to 4 more points of a channel that was already full. To send observations to a whole ward was not tried: they are most of what is written.

**Tests.** The cases "on the board, and the server is lost first" of `TestAVisitorWhoHasTakenVitalSignsOrWrittenANoteMustBeHeard`, and "the server is lost first" of `TestAFormCallsTheVisitorWhoLastTookVitalSigns`, are expected to fail.
