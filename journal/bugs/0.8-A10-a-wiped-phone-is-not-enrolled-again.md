# A wiped phone is not enrolled again in the drill

With `phone_wiped` in an outage and then `phone_joins`, the drill noted `no phone is named "phone-2"`, and some input lines were never written.

There were three faults, all in the drill.

| Fault | Mend |
| --- | --- |
| It asked a blank server to write the old enrolment off before any phone had given that server the roster. The two seconds after which it complains had already passed in the outage. | It waits for the server's term, and counts those seconds from its first try. If the server never knew the old enrolment, it invites the phone all the same. |
| Lines that fell due between the step and the invitation found the phone gone: 15 to 17 in three runs with 30 s between them. | They are kept, and written once the phone has its invitation. They count in no timing. |
| A phone that had itself joined by a step was not written off when it joined a second time. | It is. |

The first guess was that the phone never joined at all. In every run it did, a moment after the note.

`TestAPhoneThatJoinsInAnOutageWritesItsLinesOnceItIsInvited` has all three. The same timeline left lines unwritten before the mend. The third fault was found by reading.
