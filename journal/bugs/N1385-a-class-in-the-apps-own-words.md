# N1385: a class is not known by the name that the app shows for it

**Found by** typing allergies in five languages. **Fixed.**

"AINS", "НПЗП" or "المورفين" did not match their drugs. In 0.8.0 the form stopped in red to say that it could not check. With levels that became an amber question, with a tick to say that it is no drug.
The table of classes now has each class's name in all five languages, and an Arabic name matches with its article. A site that has replaced the table keeps its own.
Brands and shorthand that are not listed, such as "ASA", still draw the question.

**Test:** `TestAClassIsKnownByTheNameThatTheAppShowsForIt`, which reads the app's own translations.
