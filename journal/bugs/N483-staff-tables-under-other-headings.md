# N483. Tables of staff side by side still lost a table, or joined two names

**Found by** an independent tester (a model). **Fixed.**

**It showed** under `Staff,Ward,Staff,Ward`, which dropped the second table, and `Name,Ward,Full name,Ward`, which made one phone of two people.

**Cause.** [N383](N383-staff-lists-side-by-side-and-ditto.md) knew a second table only by the very same heading of a name.

**Fix.** A list is refused too if the ward's heading comes twice, and a row has a second name beyond one of them.

**Test.** `TestTablesSideBySideAreRefusedHoweverTheirNamesAreHeaded`, which also has lists that must read as they did.

**Not covered.** Tables whose headings differ for both name and ward. They look like one table in two languages, or with a department.

**N484, since fixed.** An independent tester (a model) showed that one table is now refused if its two wards differ only by case, and that a second table with equal wards is still dropped.

**Fix.** The operator is asked, and the list waits for the answer. [Lists that ask](../lists-that-ask.md) has the reasons. `TestOneTableOfStaffIsToldFromTwo` tests both answers.
