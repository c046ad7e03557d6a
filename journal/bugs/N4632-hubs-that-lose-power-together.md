# N4632. Hubs that lost power together passed for a group of phones at work

**Found by** an independent tester (a model), who tried the fix of N4520. That fix caused it.

**How it showed.** In an outage, three of four unattended hubs lost power together. Every nurse's phone was in touch through the fourth. Yet every board, chart, order and dose said that some phones had not been heard from, until the hubs or a server were back.

**Cause.** A hub is apart once another has gone unheard with two or more phones in use. An unattended hub with a carer's role never says that it is put away, so two hubs that had been heard through the third made such a group.

**Fix.** A device whose row says that it is powered is not counted, as it is not when a relay asks whether it has gone deaf.

**Cost.** A powered app that staff do use is not counted either, since its row is the same. A group that is cut off needs two phones that are not powered for the other side to warn of it.

**Test.** `TestHubsThatLosePowerTogetherLeaveNobodyApart`.
