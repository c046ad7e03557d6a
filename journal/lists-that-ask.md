# Lists that ask

## The problem

Reading a list had four open bugs, and each had been caused by the fix of another. They had one shape: the same bytes mean two things.

| Text | One meaning | The other |
| --- | --- | --- |
| Status `Admitted; DOA 03/01` | Date of admission | Dead on arrival |
| `Ada,1,"numb` over `Bo,2,cut of 5",A` | A note of two lines | Two patients, a stray mark and an inch mark |
| `Name,Ward,Staff,Ward` over `Lu,A,Mo,A` | One table | Two, side by side |

No rule can be right about both. The file that judged statuses had grown to 170 lines and 17 patterns, some of them exceptions to exceptions.

## Options

| Option | Outcome |
| --- | --- |
| More patterns | Tried throughout 0.6.0. Each moved the error to another text. |
| Refuse what is doubtful | What 0.6.0 did for quotation marks. The operator had to edit a file that was right. |
| Have every unknown column confirmed | Not built. Nearly every real list has one, such as Village, so every import would ask, and scripts that work today would stop. |
| Read plain values, and ask about any other that matters | Chosen. |

A value is plain only if the whole cell is on a short list. Some broad patterns remain, to choose which cells of an unknown column are worth a question.
They cannot decide anything, so a false match costs one press. A question is asked once for each distinct value, and only its own rows wait.
A quotation mark holds up the whole list, since nobody knows yet what its rows are.

A value's id is a hash of its column, heading and text. A line number would have been shorter, but after the file was edited, an answer of `in-care` could pass to a row that says
"died". The ids of a quotation mark and of a column do go by position, and the command prints what each answer was applied to.

## The zone

A date of arrival was fixed in the server's zone if the site had none, and so fell a day early once a western zone was set. The first plan was to store any arrival as the clock on the wall showed it.
Charts read a bare date in the site's zone, but they do not read a time with no offset. So a date is stored bare, and needs no question, and a row with a time of day waits until the zone is set.

## What it costs

Odd cells that the patterns happened to read rightly, such as `Wound discharge: yes` or a note of two lines with `1,000 ml`, now raise a question. Every such case is still tested, with an operator who answers truthfully.
A death in a sentence under a heading such as Notes was missed until [R33](bugs/R33-M15-what-lists-passed-over.md) was fixed.

Two samples of patients were saved again in 129 ways. None was misread silently. In a list of staff with no headings, a title or a total is taken for a phone, which the preview shows before any slip is made.
