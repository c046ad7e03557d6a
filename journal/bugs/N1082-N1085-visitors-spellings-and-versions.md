# N1082 to N1085: what the fixes of R4, N1031 and N770 left

**Found by** an independent tester (a model), on the real programs. Each has since been worked on, and has a file of its own.

| Id | How it showed | Cause, by reading |
| --- | --- | --- |
| N1082 | Another ward's doctor opens five charts, leaves reach, and gives the first patient's dose. A nurse records it again with no warning. A restart does the same. | A phone names only its last four visits, and keeps them in memory. |
| N1083 | In an outage, a visitor glances at a chart and puts the phone away. That chart's doses are then in doubt. | Its last word still names the chart. |
| N1084 | One site types Mohammed and the other Muhammad. The next file is taken in apart. | Names that differ by over one letter are taken for two people's. |
| N1085 | A dose's first version arrives after its second, and replaces it. A last version with no time or amount is exported without them. | `meta.versionId` is not read, and the export does not fill in from earlier versions as the chart does. |

N1082 and N1083 have since been [fixed](N1082-N1083-a-visitors-opened-charts.md).
