# B3: "not known" becomes an allergen

**Found by** a model using the app. **Fixed.**

A denial had to be one of 43 whole phrases, and anything else was a substance. A reply is now read by its words, and is an allergy if any word is not one of a reply's. "Unknown drug", and "unknown" with a reaction, stay allergies. The form has buttons for both replies.

**Test:** `TestAReplyThatNamesNoAllergenIsNoAllergy`.
