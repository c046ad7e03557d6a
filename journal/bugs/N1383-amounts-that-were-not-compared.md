# N1383 and N1384: amounts that were not compared, and a reason that covered too much

**Found by** typing doses as prescribers do. Neither was released. **Fixed.**

N1383: morphine "100 mg IV", "2 mg/min", and "1 mg/kg" with no weight drew only a grey note. Each is now compared with the formulary.
Other ways to write an amount are in N1387.

N1384: a reason for passing a maximum by weight at 70 kg still covered the doses once the weight was corrected to 7 kg. The weight is now part of the cause.
Twice an order of "15 mg/kg" drew the same amber question as the right dose. It is now a danger, and the right dose draws nothing.

**Tests:** in `internal/clinic/drugs/astyped_test.go`.
