# Translating FHIR

**The problem.** Eleven files each knew where FHIR keeps some fact, and read it again at every use. So codes, negations and most ways of giving a dosage were read nowhere: a "No known allergy" code was an allergen, and "every 6 hours" was on no line of the chart. Staff's stops and corrections named one version of a resource, and a retry undid them (N1112, N1194).

## Where to translate

| Option, weighed by reading | Verdict |
| --- | --- |
| The API stores native fields, with the original inside | No. An event's id is a hash of its write, so a retry that crosses an upgrade of the translator would be refused as a reused key. `jsonl` and the feed promise each body byte for byte. Stored bodies, imports and `phone run` would need a translator on reading anyway, so there would be two paths. |
| The API stores the translation beside the body | No. It has the same two paths, and doubles each such record on every phone. |
| Store the resource as it came, and translate once as it becomes a record | Taken: package `clinic/fhir`, called from `record.Get`. The API runs it too, and returns `read_as`, so a sender sees at once what was not understood. |

The cost is that a better translator changes how stored charts read. Each such change needs a line in the changelog.

## Dosages

A dosage can give its timing three times: in `repeat`, in `code` and in words. All three are read into one shape, and any disagreement leaves the order not understood.
Words are read by taking out each known phrase. If any word is left, they are not used, since "until", "then" and "if" change everything. They stay on the record's line either way.

Left out on purpose: times of day, since orders here fall due by intervals, and "at bedtime" would be due at noon. A `count` above 1, since a phone that lacks old doses could not count them. A duration with no date, since each retry would begin the course again.

## Versions

Earlier fixes to versions broke something three times, so the property came first. `resentdrawn_test.go` draws retries, changes, withdrawals, doses, stops and corrections, with and without version numbers.
Until staff overrule it, the chart has the system's last word and no alert. A retry changes no care. Afterwards, nothing counts without an alert, and there is at most one. The old code failed on its second seed. The new passed 5,000 of each.

| Option | Verdict |
| --- | --- |
| Strike every earlier version of an order, as is done for doses, so that a correction takes them all | No. Up to 0.8.0 staff were shown each version, and corrected one as a duplicate. Their real order, perhaps a running infusion, would end at the upgrade. |
| A corrected dose that is sent again counts, with an alert | No. A system that sends everything each night would undo staff each night. |
| Staff's act holds against whatever says the same, and anything else counts with an alert | Taken. One rule in `record/resentoverruled.go` serves orders and doses, so exports and referrals agree with the chart. |

**Wrong guess.** The first try also struck equal versions that were there before the correction. That is the duplicate above, and an existing test caught it.

**Not deleted.** The hope was to lose most of `record/resent.go` and `drugs/versions.go`. What they decide cannot be decided at the API either: whether two doses under one id are one, when some programs use one id for all.
