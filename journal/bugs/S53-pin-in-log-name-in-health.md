# S53. A PIN went into the server's log, and a name into `health`

**Found by** an independent tester (a model).

**How it showed.** A list of carers that lacked a comma was refused, and the log, which is not encrypted, had the name and the PIN. A warning about a change of kit named a phone, and `health` took it to headquarters.

**Cause.** The log had the words of every refusal to an operator, and refusals quote their input. `health` copies every warning.

**Fix.** The log has only the outcome: `done`, or the name of the HTTP status. The warning counts the phones. `status` and the console's page for the kit name them, from `kit.leaked`.

**Tests.** `TestTheLogHasNothingOfWhatARefusalQuotes` and `TestWarningsAboutTheKitNameNoPhone`.

**Cost.** Only the caller is told why a request was refused.
