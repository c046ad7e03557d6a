# N466 to N469. Facts that a chart had, and that a check or an export dropped

**Found by** an independent tester (a model), through the API. 0.5.0 has all four in some form.

| Id | It showed | Cause and fix | Test |
| --- | --- | --- | --- |
| N466 | One transfusion that named two units used both up. Only the first was held against the patient's group, so A+ red cells in an O- patient raised nothing. | Six places read a record's first unit. They now read all: `mismatch`, `unit`, the line, CSV, FHIR, and what the app is behind on. | `TestEachUnitOfOneTransfusionIsChecked`, `TestExportsHaveEachUnitOfATransfusion` |
| N467 | A FHIR order for a later day was exported as active, with no time. | Only the chart read its start. The export has it in `boundsPeriod`, and the line in words. | `TestAFHIROrderKeepsItsStart` |
| N468 | The list of patients lacked an operation that came as FHIR. | It read the app's field, and not `Procedure`. | `TestThePatientListHasAnOperationThatCameAsFHIR` |
| N469 | `records` put an operation on the day of its typing, and the report on the day that it began. | The report had a rule of its own. Both now use `Began`. | `TestAQuestionAboutADayHasTheOperationsThatBeganOnIt` |

Each test failed before its fix.

**Cost.** Stored charts can gain `mismatch` or `unit`. CSV's `unit` can have several keys. A row of `records` still has one `unit`, the first, and its `text` names them all.
