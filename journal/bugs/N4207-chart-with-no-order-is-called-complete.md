# N4207: a chart with no order in doubt says that nothing is missing while a ward's phone is silent

**Found by** the judge of doses, in seed 940000004, where a server's loss had taken the order. The code before this round's changes has it too.

**How it shows.** A phone leaves reach while in use, and records a dose under no order. A colleague's chart lacks that dose, and says that nothing is missing. The form for a dose does warn, for 4 hours.

**Cause.** With a server, a chart named a silent phone only while one of its orders waited for that phone.

**Tried first.** Naming the phone whenever the form would warn. That marked even the chart of a patient who had long left, and went back to "Nothing is missing" after 4 hours, with no new evidence. It also changed the list of phones that may hold an order's dose, which three tests pin.

**Fix.** The claim and the alarm are now apart. A chart never says that nothing is missing while a phone that could have written on it is silent and unexcused: it names that phone, and the API says that some phones may hold more.
The app shows that as a caution only for 4 hours, or while an order is in doubt. No order is doubted that was not before. A phone that was put away marks nothing. Nor does one mark another ward's chart, that of a patient who came over 4 hours later, or that of one who had left over 4 hours before.

**Cost.** After a flat battery, the ward's charts name that phone until it is heard or written off. A referral that an app makes meanwhile says that it may lack records.

**Tests.** `TestAChartWithNoOrderIsNotCompleteWhileAPhoneOfItsWardIsSilent`, with two controls beside it, and `TestTheAPIsChartGivesNoAllClearWhileAPhoneOfItsWardIsSilent`.
