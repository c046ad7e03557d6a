# What 0.9.0 promises, against 0.8.0

A tester (a model) compared the manual with that of 0.8.0, which is `78995941`. It goes by the documents, and does not say that a promise is kept.
P1 to P375 are the numbers of the list that was made for 0.8.0. A source is a page of the manual, and a number is a heading of [the promises](../docs/internals/promises.md).

## New

### Outages and rebuilds

- P376 A safe write's three keepers are in two wards or more, so it outlives the server and any one ward. Only a package comment adds that all three can be in one ward if no other's phone answers within about a second. [1]
- P377 A write that waits at a slow server for about a second is copied to other phones meanwhile. `copied` can come before or after `stamped`. [commands]
- P378 Before, during and after a rebuild, an open app in reach shows colleagues' care within 3 s, and its writes are copied or safe within 2 s, at p99. The manual says that both are missed at 180 busy phones. [13]
- P379 A rebuilding server gives the list of charts in use, the board, the stock of blood and today's report before the history. The API marks those `early` and `partial`, calls no dose due on them, and refuses `?complete`. [5; api]
- P380 Doubt of doses ends chart by chart, as a new server vouches for each. A patient who was registered since the last list waits until it can tell whether they were here before. [clinical-rules]
- P381 After a rebuild, an upgrade or a change of zone, the board, the stock and today's report wait only for the charts in use and today's. [api]
- P382 An app that missed saved records gets them from its hub. [12]
- P383 Two servers that were started apart find each other, and within 10 s one leads. [standby]
- P384 A spare takes over, at most once an hour, from a server whose syncs keep taking over 0.4 s, if its own are four times quicker. A spare that stood still does not take over as it wakes. [standby; CHANGELOG]
- P385 Once three phones are given up that no server has heard since a takeover, `except` says so, and each chart and bag then in use has a dated caution. It ends with a clinician's check, or when fewer than three are left. An export carries it to the next site. [4; formats]
- P386 `write-off unheard` writes off in one act every phone that the roll call awaits and that is not connected. A phone stays written off when a later server is handed its earlier writes. [commands; CHANGELOG]
- P387 A write that a disk damages before any other device has it is listed by the site, and marks the charts. [missing-records]
- P388 Imported records keep their positions, so a later file fills what an earlier one lacked. Records that await review have copies like any other. [3; commands; formats]
- P389 An operator's change answers 204 only once reads show it. [api]
- P390 A phone whose storage fills lowers its budget, and goes on saving. [every-day]

### Doubted doses

- P391 A phone that told a server or a hub that it was put away, and whose records have all come, puts no dose in doubt. That lasts through an outage with a hub, a restart and a rebuild. [12; clinical-rules]
- P392 Any other silent phone does: after 15 s, or 25 s with only a hub, and after any spell of over 30 s with no relay. That covers its ward, patients who have just left it, and those whose care it recorded in its last 4 hours. Five exceptions are listed. [clinical-rules]
- P393 The app and the API doubt the same doses, and name the phones to ask (`ask`). [clinical-rules; api]

### Raids

- P394 Two sync periods after enough holders have been in reach, a write outlives the server and every hub if any one ward's phones survive. A random third of the phones lacks it at most 6 times in 100,000. [14]
- P395 With no server, each write goes to 24 phones beside the hubs, some in every ward. A phone that walks between two networks carries what either lacks. [14; CHANGELOG]
- P396 `status` says how many phones the site could lose now, for shares, the newest records and pictures. [commands]
- P397 `site-lost` makes a mirror, a spare or a blank machine the server, revokes the lost devices together, and can go on after any stop. What a lost server stamped after the given time is held for review, as is a lost phone's record that no survivor was holding by then. [headquarters]
- P398 The site calls its mirror, and so does a replacement. A mirror gives read-only charts, logs each reading, and raises an alarm after 10 minutes of silence. [headquarters]
- P399 `evacuate` packs every patient in care under one code, and discharges nobody. [headquarters]
- P400 A server at a new address says what to set in the router, or prints a poster. One scan moves a phone, and its hub tells the rest. A running server follows its adapter to a new address. [server-has-died; phones; commands]

### Pictures

- P401 No picture delays a record, takes its room, or makes a list or a report refuse. The manual says that this is missed in a rebuild after a raid. [15]
- P402 A missing picture is listed on its chart and under `except`, and no checkpoint needs it. Its author is told `stamped` or `safe` only once its body is too. [15]
- P403 While there is room, any fifth of the phones return a picture that they have synced. The console gives the day on which that room ends. [15]
- P404 An attached JPEG or PNG of up to 12.5 MB is kept byte for byte. A referral from the app takes up to 25 MB of photos, and says if any was left out. [clinical-rules]

### Care

- P405 Every form has one check, which first fetches colleagues' records for up to 3 s. A danger needs a reason and a question a press, and the record stores the answers. A reason for an allergy or a maximum covers that order's doses. [clinical-rules]
- P406 A formulary asks about a tenfold dose, a near spelling is checked for allergies, and a bed is checked in any ward. [clinical-rules]
- P407 Problems and devices head the chart and its papers until they are ended, across a discharge and a referral. [clinical-rules]
- P408 A request is on its department's worklist until its result is entered. A critical result stays on the board until it is acknowledged. [clinical-rules]
- P409 Each drug of an order set is a record of its own, and is checked as one. A site's forms work with no server, and a file of them is taken whole or not at all. [clinical-rules; forms]
- P410 Where records cannot tell whose a referral is, staff are asked, and their answer holds for later files. An offered order is on the board until it is decided, and staff confirm its next dose. [clinical-rules]
- P411 FHIR dosages are read from their timing and their words, which must agree. A stop or a correction by staff holds against a version that is sent again, with an alert. [records]
- P412 The daily report can be written for DHIS2, and names no patient. [formats]
- P413 The app runs in Chrome 110, Safari 16 and Firefox 126, and checks the browser before it uses up a slip. [phones]
- P414 The drill names each promised time that was missed, and `--strict` makes those fail it. [CHANGELOG]

## Weaker

### In the promise's own words

| Promise | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| P155 | With no server, a dose was plainly due only while every phone of the ward was heard. | A phone that said it was put away is excused. Its dose, if it is then used out of reach, shows as due. |
| P157 | Any outage of the server put doses in doubt until each phone was heard. | Only a spell of over 30 s with no hub either does. Nor does a cut of most of the network, unless the relay hears nobody and two phones were in use. |
| P340, P343, P344 | Another ward's silent phone that had opened the chart put its doses in doubt. | It must have recorded care there. |
| P345 | A hub that withheld one of an author's newest 64 records put the chart in doubt, and could not deceive a form. | A board shows only what a put-away phone lists, which is 16. A hub that hides that a phone was taken out deceives the form too. |
| P154 | With no server, a form called each phone that could have given the dose. | It calls those in use. |
| P155, P176 | No exception for a returning patient. | With no server, a dose of an earlier stay can be missed (N2602). |
| P291 | A write could be lost within a second, or the few seconds of a change of server. | Also, one that is only waiting for the air is not copied, nor is a picture while there is a server. With short air a write goes to two or three other phones at first, and not five. |
| P292 | Phones were shared among hubs from 512. | From 250, so the delay of up to 30 s starts there. |
| P19 | No such limit. | A later write can be `safe` while an earlier picture is `local`. |
| P3, P25, P63 | A fingerprint and a checkpoint needed every body. | They are equal though a picture's body is absent. |
| P27, P31 | A missing picture was a gap. | It is under `except`, and not in `missing`, so the site can be `whole` without it. |
| P96 | A phone retired only when its photos were safe without it. | It may leave one on the server and a spare, mirror or USB copy alone. |
| P112 | The CSV had every body. | A cell stops at 32,767 characters. The rest is only in `csv-zip`. |
| P61 | An app's budget was 64 MB. | It is up to 1 GB unless it is set. |
| P73 | A mirror answered only `status` and the daily report. | Whoever can sign in there reads every chart. |
| P78 | An added server was `new` for three days. | Only one that has appeared since this server first led, and only until it is named. |
| P128 | A photo lost the camera's data. | An attached file keeps it. |
| P179 | Any unknown word in a drug or an allergy stopped the form once. | It is asked about once on a chart. An allergy to a food stops only a drug of that name. |
| P181, P182 | A hazard ended only by a correction or a recorded decision. | A reason on the order's form decides it, and covers that order's doses. |
| P199 | A holder in reach saw the new writes that it was handed. | It can be handed any of the last day's. |
| P223 | A thief with the kit needed phones that had been enrolled for two days. | In a site's first three days, while it has under three phones, their own count at once. |
| P272, P273 | The queues went by triage and waiting time. | They leave out patients who are triaged black. |
| P307 | The drill took about a minute. | About two. |

### By a known issue or a figure

The drill now runs real apps, and 0.8.0 was not timed under it. So the first three rows may be the measure's doing, and not the program's.

| Promise | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| P5, P42 | At 180 phones, charts in use came in 11 s and all events in 22. | Screens are right from 118 to 128 s, and all events are back in 146 to 149. |
| P289, P290 | Care showed within 2 s, and once in 2.9 s at p99. | It took 5.5 to 44 s at p99 in an outage at that load, and takes minutes at 5 Mbit/s (N1190). |
| P45 | A backlog of photos did not take a replacement past 1 GiB. | A rebuild among 180 busy apps can pass it. |
| P42, P122 | No such limit. | Early in a rebuild, a ward's board can lack a patient whose discharge or return is in doubt (N2611). |
| P12, P59 | No such limit. | A page that was shared out while room was short can stay on only three phones (N2610). |
| P146 | An open browser reached a hub that it knew of. | Firefox may reach none once it is reopened (D2). |

### Harder to find

Most limits of promises 1 to 12 have left the page for the package comments that it links to. They still hold. Among them are the 25 s that a board takes to miss a phone, and the three forgeries that no rule can refuse.
