# S22: a name with an invisible mark made a twin

**Found by** an independent tester (a model), on 0.8.0. A name that was pasted with a mark of direction was another carer than the same name without it. After her removal she signed in as the twin.

**Cause.** A carer's key folded only capitals and spaces. Phones' and tokens' names were compared byte by byte, so revoking one could miss its twin too.

**Fix.** `names.Plain` drops what cannot be seen, and evens out spacing and encoding. Carers, phones, slips and tokens all go by it.

**Tests.** `TestNamesThatLookTheSameAreOneCarers` and `TestANameWithAnUnseenMarkIsTheSamePhones`.

**Cost.** Twins that a site already has become one carer, with the later PIN, who is removed if the last act on either was a removal. Of two such phones, the earlier is labelled "former".
