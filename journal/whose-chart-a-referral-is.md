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
