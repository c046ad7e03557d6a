# N864: a list asked whether a patient had died, because of letters in a code

**Found by** `check local`, seed 860417. Four rows of 6,000 were held back with a question.

**Cause.** R33's fix looks for words of death in free text, and took a digit for the end of a word. So `5d32dcd0` had the French "DCD".

**Fix.** Such a word may touch a date or a time, and no other digits.

**Test.** `TestLettersInACodeTellOfNoDeath`. The check's act is unchanged, and passes.

**Cost.** "died20270103", with no space, draws no question.
