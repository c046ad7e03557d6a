# Hazards of blood

**The problem.** Testers (models) found that a discarded, expired or warm unit could be transfused with no mark on the patient (J3), that one acknowledgement
on a unit hid "given to more than one patient" from both patients (J11), and that plasma received under the number of its red cells had those checked as plasma (J2).
Only the group was ever checked after the event. Everything else was a warning on a form, which helps only if the phone already has the record.

**Choices.**

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is a shared unit decided? | On the unit, once; or on each patient | Each patient. They may be in two wards, and a decision about one says nothing of the other. It also removed the app's code for copying a unit's alert onto board rows. |
| Does a warned nurse raise a hazard? | No, as 0.6.0 treated allergies; or yes | Yes. Pressing "Record anyway" tells the next shift nothing. |
| A discard after the transfusion | Leftovers, so nothing; or a recall | A recall, since the records cannot tell them apart and a missed recall is the worse error. The Discard form says what will follow. |
| What names a hazard? | The transfusion; all the records behind it; or the transfusion and its causes | Its causes. With the first, a decision about RhD hides a later ABO mismatch. With the second, registering the same group at a return reopens a decided hazard. |
| A second receipt with another product | It replaces the first; it makes a second bag; or it is disputed | Disputed, and checked as each. One label cannot name two bags, and a further receipt or a correction settles it. |
| `WBB-014` and `WBB-014-RC` | One donation; or two | Two. Phones store hashes of each key's donation, so joining them would need a new kind of directory volume. A label with no receipt now draws its own warning. |

**What it cost.** The app stores its board with each open alert's text. With hazards on patients' lines, a test's cache grew to 148,000 bytes against a limit of 130,000.
The board is now stored compressed, and the test passes unchanged.

**Left as it is.** A transfusion under a site's own number without its code, when the bags were received with codes, is warned of as never received. If it is recorded anyway, it is not tied to either bag.
