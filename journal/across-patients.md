# Counting a day, and asking across patients

The daily report and the questions had to answer within 2 s at six weeks, or show their progress, inside a server of 1 GiB.
The history is filed by patient and by order of stamping. Neither says which records belong to a day: care is written up late, a correction
comes days after its target, and a merge turns two arrivals into one.

## Finding a day's records

| Option | Built? | Why |
| --- | --- | --- |
| Read the pages stamped from that day on | No | A record's `at` can be ahead of its stamp, and whether a registration is a first arrival rests on older pages. It would be quick and sometimes wrong. |
| Fold every chart for each report | Only as the first report | 54 s of CPU at six weeks, every time |
| An index on disk, kept as records are stamped | No | It would put work on the rebuild's path, and need a format and a migration. |
| Fold every chart once, when first asked, and keep dated facts in memory | Yes | 26 s once, with progress; then 0.1 s |

The facts rest on no table of items and no time zone, so changing either folds nothing again.
For questions the index keeps only each chart's first and last time of care. A drug in one hour then reads the charts that span that hour, in 5.2 s.
A carer for all time reads all 49,422, in 43 s. We did not index drugs or carers: nearly every chart has the common drugs, so it would spare little.

A long answer comes in parts, with a wristband as the cursor. So the server keeps no job and no result for a caller, and a part's size bounds the memory.
A question by donation skips the index and takes 0.3 s, since a recall should not wait for it.

The machine was shared, at a load of about 40. `bench/reads.py across` ran twice: the first report took 22 and 26 s.

## What went wrong

- **Searches took the server to 781 MiB.** Their garbage was not counted with the other bulk reads'. With a claim on that room, the peak was 653 MiB,
  and the longest search took the same 43 s, for 112 s of CPU in place of 101.
- **A slow server would have shown progress for ever.** Each request waited 1.2 s for a reading begun after it came, so that it saw the caller's last write.
  We had excused only rebuilds from that. But a small machine, or one very long chart that is being written to, can make every reading late.
  Now a caller who was told to ask again gets the reading that they waited for. A test with a slow server fails without that.
- **The printed report named staff.** Its standing listed the unheard phones, and phones are named after people. We saw that only on the screen of a six weeks' site with no phone awake. It now counts them.
- **A diagnosis ticked the next day hid a gap.** It counted on the next day, and also took the patient off the first day's list of what was not counted. They now stay on it.
- **The six weeks' report had no operations.** The generator dates them eleven months before they were written, so they counted on days that nobody would ask for.
  A mistyped year would do the same, in silence. Such a record is now also listed on the day that it was written.

## Which day a tick counts on

A diagnosis could count on the day of arrival, as on a paper tally sheet, or on the day that it is made. With the first, measles found in an inpatient
on their third day would change a report that has been sent, and appear in none that anyone reads. So it counts on its own day. Pregnancy is the exception,
since the three rows of sex must add up to the arrivals.

Ticks go in the records that staff write anyway, as a code and its label. The code alone is shorter, but then no chart or export can be read without that day's table.

## The items

Our search found the page that offers the WHO's form, and not the form. It did find two unrelated programs that fill it in. They agree on the codes and meanings of items 1 to 50,
except for 19 to 22, which each country assigns, and 17, where one has tuberculosis. A third source, a Japanese specification of an earlier version, sides with haemorrhagic fever.

## Lists

An imported record's id comes from the row's contents, and the row is also compared with its wristband's chart. The id alone would register an edited row a second time.
The chart alone would not do for two servers that know nothing of each other. A row that says more than the chart is refused by name, and not skipped, because the extra may be an allergy.

Excel's plain "CSV" is in the machine's code page, and the file does not say which. A guess of Windows-1252 would turn Arabic or Ukrainian names into other letters without an error, so such a file is refused with the way to save it.

With three phones on loopback, 5,000 patients and their triages were safe in 1.1 s, and importing them again took 0.5 s.
