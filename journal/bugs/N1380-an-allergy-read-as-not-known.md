# N1380: words that tell of an allergy are read as "not known"

**Found by** typing replies in five languages. It was never released. **Fixed.**

"History of allergy", a list's "+" and "allergie médicamenteuse, ne sait pas" left nothing on the chart. "Allergie médicamenteuse non connue" showed no known allergies.
"History" counted as a word of ignorance by itself, and any "no" was taken to deny the allergy, even where it denied only knowing the drug.

A word for records now needs a denial beside it. A reply that begins with one drug allergy stays an allergy if the rest says only that something is unknown.
The plural "alergias medicamentosas no conocidas" is the usual Spanish denial, and stays one. "Allergie inconnue" can mean either, and still reads as not known.

**Test:** `TestAReplyThatMayTellOfAnAllergyIsKeptAsOne`.
