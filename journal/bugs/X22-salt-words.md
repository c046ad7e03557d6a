# X22: words for salts raised false hazards in other languages

An independent tester (a model) found it on 0.7.0. "Ácido acetilsalicílico" matched "ácido tranexámico".

**Cause.** The words that identify no drug were listed only in English.

**Fix.** `qualifiers` has them in all five languages.

**Test.** `TestAWordForASaltMatchesNoAllergy`.
