# T3: a second outage ends the doubt about a dose

Fixed. An independent tester (a model) found it.

**How it showed.** Theatre's unheard phone held a dose. The ward doubted it in the first outage and under the next server, and called it due when that server went.

**Cause.** `doubtOfDoses` had one rule with a server and another without, and the second forgot the server's last word.

**Fix.** The app applies its last list of silences with or without a server. A list that 0.7.0 stored is read as one silence.

**Test.** `TestASecondOutageKeepsTheDoubtOfTheFirst`. It fails on 0.7.0.

**Cost.** A hub ends the doubt about a single phone that it hears. Only a server, or a later dose, ends the doubt that an outage left.
