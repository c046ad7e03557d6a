# Unclear words in an outage

Open. A tester (a model) found these in real browsers. None has a test.

| The app says | What is wrong |
| --- | --- |
| "Only on this phone" | Colleagues' screens may already show the record. It stays until phones of two wards have copies. |
| "No word from amal since 13:00" | It can stand above her note of 13:01, in an app that opened late or after the hubs restart. |
| "No server: a colleague may have given it since" | With no dose recorded, nothing says since what. |
| "Ask if given", on the board | It names nobody when the unheard phone is of the patient's former ward. |
| "Some earlier records may not have reached the server either" | It can follow a sentence that names nothing missing. |
| "No server: this has what the phones in touch have written" | "This" has no noun. |
| "Arrived late", beside a right alert of a dose given twice | It named the dose that went straight to the server, and not the one that came late. This was not compared with 0.6.0. |
