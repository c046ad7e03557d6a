# Referrals

## The problem

The only ways to give another site a record were paper and a whole site's export.

## How the records arrive

| Way | Verdict |
| --- | --- |
| Import the sender's events as they are | Their orders would open and their discharge would end the new stay. Their operations would be counted, their units of blood would join the stock, and their ids and positions mean nothing at another site. |
| One record that holds everything | No form would warn of an allergy or of the morphine given in the ambulance. A large body does not reach phones, and a second file would repeat it all. |
| **Restate what must count, and wrap the rest** | Chosen. Five kinds are written as the receiver's own, from a fixed list of fields. Each other record is held in one of the kind `referred`, which the fold only describes. |

Each copy names its origin, so a second file, a file that was cut short and a patient who is sent back are one case. Two phones with no server can still both write a copy, so the fold strikes repeats.

## The code

Sites that have never met share no key, so the file is encrypted under a code. With 100 random bits it needs no slow hash, which would cost a phone seconds and the module its size. Six digits were rejected: whoever has the file can try them all.

A phone's signature is not tied to its site. The roster could prove that, but a piece of it is signed with the whole of its term's log, which names every phone. The receiver is told which kind of signer it was.

## What the tests found

We first took one wristband and one name for one person. A trial gave a child of five the age and blood group of a namesake of sixty. Only a shared record joins two charts now.
We also wrapped vital signs, so a child in shock arrived with no flag; and a second file could only add, so a tourniquet that had come off stayed open.

Sending a patient back doubled an allergy that was written in a registration, and put the triage under To sort, since it was dated before the first site's discharge.
