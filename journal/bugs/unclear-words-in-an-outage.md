# Unclear words in an outage

A tester (a model) found these in real browsers. Four are fixed, and three are kept on purpose.

| The app said | What was wrong | It now says |
| --- | --- | --- |
| "Arrived late" | It named a dose that had gone straight to the server, and that a colleague with no server had not seen. | "A colleague acted without seeing this": `TestADoseThatWentStraightToTheServerIsNotSaidToHaveArrivedLate` |
| "A colleague may have given it since" | With no dose recorded, nothing said since what. | "A colleague may have given this dose already" |
| "Some earlier records may not have reached the server either" | It could follow a sentence that named nothing missing. | "The server may itself have lacked some earlier records" |
| "This has what the phones in touch have written" | "This" had no noun. | "This list has…" |

| Kept | The complaint | Why it stays |
| --- | --- | --- |
| "Only on this phone" | Colleagues' screens may already show the record. | A screen has not undertaken to keep it. The label tells its author to look after the phone. |
| "No word from amal since 13:00" | It can stand above her note of 13:01. | The app may still lack a dose of hers from 13:00, so that is the time to ask about. Promise 12 says so. |
| "Ask if given", on the board | It names nobody when the unheard phone is of the patient's former ward. | The board names its own ward's phones. The chart and the dose form name all that matter to the patient. |
