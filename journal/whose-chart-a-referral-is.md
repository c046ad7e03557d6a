# Whose chart a referral is

A tester put a file on the wrong chart in three ways (N1031 to N1033), after 50,000 drawn stories had passed.

## Why the judge missed them

Its stories had one patient. The only stranger wore the same number at another site, and shared no record with him. Its merges went into an empty wristband and were never undone. It struck no registration, and made no split. So "the chart that shares a record" was always the right answer.

`TestDrawnCrowdsKeepEachPersonOnTheirOwnChart` has several people, some with no name and some of one family. At any site, staff merge two of them and undo it, register two on one wristband and split either off, type an allergy on a neighbour, retype a registration, or strike it and reuse the wristband. Files are made before, during and after each slip, and arrive in any order.

A file must land on its own person's chart, and must be taken in. A second chart needs an alert that names the first, and a slip to explain it. An alert with no slip fails too.

## The design

A person is the registration that first described them. Each file names it, and the receiver's arrival keeps it. A file also names the registrations that were struck, and those of the people whom staff have told the patient from. A file and a chart are read into one shape, and `compare`, in `referral/whose.go`, decides.

| Option | Stories that fail |
| --- | --- |
| A shared record of any kind, as before | 146 of 300 |
| The same, with a special case for each find (N953) | 122 of 300 |
| Registrations alone, with a denial only of the chart's first | 7 of 4,000 |
| A denial of any registration, which also stops a file from merging two charts | 0 of 8,000 |

Undoing the receiver's merge when the sender undoes its own was considered, and not built. An old file could then part a chart that is rightly one, and no other correction by a sender acts without the receiver's staff.

The judge also found that the third reuse of a number left no spare wristband, so the file was refused. There are now 15. Three more of some 18,000 stories had an alert that named the wrong wristband, after a later split or undone merge. An alert now names the wristband with the shared registration, and any later file names it afresh. In seed 4001696, a patient who had changed wristband twice lost their chart to one who was merged in later. Wristbands are now followed in the order in which they joined.

## What remains

- While a wrong merge stands, a site that has not heard of its undoing must believe it, unless the two have unlike names. The judge ends a story there.
- Namesakes of one age and sex on one reused wristband look like a retyped registration. So do names that differ by a letter in each word.

## The cost

A registration with no name that is struck and retyped gives a second chart, with an alert: it is the same evidence as another unknown patient on that wristband. So does a true merge of two unlike names. A file names the ids of other people's registrations, but nothing that they say.

## Asking

Each fix above bought one more case with one more guess, and N1084 and N1195 showed the end of that road: a respelt patient leaves exactly the records of a relative. So whoever takes the file in is now shown both, and asked. The cover stores the answer.

| Guess | Now |
| --- | --- |
| A chart's opening record stands for whoever is described on it later | Deleted, with its field in the file. Unlike names are asked about. |
| A struck registration that was typed again with one slip is the same person | Deleted. It is asked about, so namesakes on a reused wristband no longer share a chart. |
| A file of 0.7.0 is matched by its details, or by other care | Deleted. It is asked about. |
| A struck registration on a relative's chart is the patient's own if the details agree | Kept, but it only decides whether to ask. Without it, 3 of 163 drawn crowds had two strangers in dispute for nothing. |

A chart that is in care under the patient's wristband is asked about too, since a patient is often scanned at the gate before their file comes. Staff can name any other chart, which covers a wristband that changed where no record says so.

**The cost.** A program that takes files in with no answers now gets a second chart, with an alert, in the three deleted cases. The crowd's staff answer truthfully two times in three. When they cannot tell, a retyped registration now excuses a second chart with its alert, as other slips did.

**What the crowds then found.** "Two people" at first held for the other chart's wristband for good. A later wrong merge put the patient's second chart under that wristband, and no alert named it (seed 9302435). The answer now lapses when that chart gains a wristband or a registration.
In seed 9301612 the judge's own staff called a file of two merged people "one patient" with either's chart. They now cannot tell, as they could not for such a chart.
In seed 9400634 the answer "one patient" for one chart merged it with another, though the two had been told apart. An old file fitted both, and whichever was found first had won. A chart that has the person's own registration now comes before one that has only read of it, and staff's word before both.
