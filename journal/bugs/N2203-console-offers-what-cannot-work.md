# N2203. The console offered steps that could not work

**Found by** a model, in 0.8.0.

| It showed | Fix | Test |
| --- | --- | --- |
| A reload after the new kit was made went back to the phones' agreement. | The tab remembers the step, and asks for the same kit again. | `kit.test.js` |
| A replacement that no phone had reached offered to confirm the list of phones. | That is offered once it stamps. | `router.test.js` |
| The preview of slips accepted a name that the server then refused. | Both ask `CheckSlip`. | `api_test.go`, `console.test.js` |
