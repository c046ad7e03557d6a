# Leaks that the project had admitted

Earlier journals and the manual admitted that some thefts give records away. Each was checked again after 0.9.0's changes. `TestEachTheft` plays the manual's table of thefts on real processes, and requires what each thief gets as well as what he does not.

| What was admitted | Verdict | Evidence |
| --- | --- | --- |
| L36. Five phones, or two at a small site, give every record with no kit | **Open**, as the price of a rescue with no kit. The README's limits now name it. | `TestAContinuedHistoryIsCodedAndComesBackFromTwoPhones`, `TestARescueKeyTakesItsQuorumOfAnyPhones` |
| L37. One phone gives its notes and carers' PINs, and in reach any chart | **No fix is possible** for PINs or a laptop's key. A holder's phone gives neither records nor PINs, and a revoked one opens no server. The rest is **open**. | `TestEachTheft`, `TestOnlyAPhoneThatSignsCarersInCanTellTheirPINs`, [R16](bugs/R16-one-phone-opens-a-server.md) |
| L38. The stick's program is unsigned, and is given the kit past a browser's warning | **Open.** A blank server prints a code, which proves the operator to it. Nothing proves it to the operator. | The output of `serve --setup` |
| L39. A stolen server is unlocked by a phone that has not heard of its revocation | **No fix is possible** while a server restarts with no person. Once phones have heard, it stays locked. | `TestEachTheft` |
| L40. A revoked phone opens an earlier backup, or a standby that has been off | **No fix is possible** for that disk, whose bytes are those that the phone could open. The site warns until each standby is locked against it. That such a disk opens the others is **open**, and a change of kit ends it. | `TestEachTheft`, `TestEveryKindOfServerIsLockedAgainstARevokedPhoneAndNoOther` |
| L42. An old disk or a blank server serves a revoked phone or token | **No fix is possible**: it looks like an honest restart. A token gets no record until a phone has come, and what either writes is flagged. | [K44](bugs/K44-old-disk-honours-revoked-token.md) and its tests |
| L45. A closing's files and a rescue's export are not encrypted, and a closed server has its key | **Open.** | `TestTheKeyLeavesTheDiskOnlyWhilePhonesCanGiveItBack` |
| L46. The access log can miss who read what | A mirror's readers were **fixed** earlier, and the log says where it may lack entries. A spare's API gives no record. **An export of a running spare's or mirror's disk was open, and is fixed.** Wrong tokens, the 4% of room and a referral's claimed name are **open**. | `TestAReadingAtAMirrorIsListedOnceThoughItIsHandedOverTwice`, [S51](bugs/S51-access-log-lacks-entries-unsaid.md), [N4405](bugs/N4405-export-of-a-spare-unlogged.md) |

## A safe default for L36, L37 and L39

We looked for one that closes no way back, and found none. These were argued, and not built.

| Default | The way back that it closes |
| --- | --- |
| L36: shares open only with the kit or a server | A raid that takes the kit and the servers then takes every old record. A thief with some phones and a rescuer with the same phones have the same bytes. |
| L36: the same, but enough phones also open them | Any number above five is one that a raid's survivors may lack. The number already rises as the history outgrows the phones. |
| L37: the app's PIN wraps the key | A million guesses are an hour's work, and the phone of a nurse who has gone can no longer be rescued. |
| L37: a phone is given only its ward's charts | Patients move in outages, when nobody can give leave. A site can have this now, with roles and scopes. |
| L39: it takes several phones to unlock | A restart at night needs the kit. A thief in Wi-Fi range has several phones in reach too. |
| L39: phones unlock no server that has been away for long, or that another has replaced | A standby is away for long by design, and an old disk may have what no phone does. |

## What the others would take

- **L38.** A program cannot vouch for itself, so the check must be made by a person, or by a machine that is already trusted, against something kept with the kit. That is a new step in an emergency, and must be renewed at each upgrade.
- **L40.** Each server's disk would need a key that no other can derive, and a way to hand it to an absent shift.
- **L45.** To encrypt the files needs a key for whoever receives them, in a format that opens with no Lifeboat. To keep a closed server locked would make its records die with the kit, and that server can be the only copy that another can load.
- **L46.** Anybody in reach can send wrong tokens, so they would need a bounded count of their own. To know a referral's sender needs a list of other sites' keys.
