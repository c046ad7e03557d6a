# N597. With no server, a phone can stay alone with a revoked hub

Fixed; also listed as R18. Found by the soak, at seed 3500073. Its shortest story passed with 60 other seeds.

**It shows** as one phone that hears none of its colleagues, and that they do not hear, for over three minutes. Neither side counts the other as heard, and nothing is lost.

**Cause.** A phone was revoked just before the server died, and neither it nor one other phone learned of that. The other took it as its only hub.
A phone that is linked to a better hub than itself leaves the search for other groups to that hub. This hub found them, and they all refused it.

**What ends it.** A server, or a write on that phone: the write cannot get three copies, so the phone searches for itself.

**Fix.** A phone with only one hub searches now and then too: every 30 s, and a second longer for each phone of the site.

**Cost.** Under one more search a second for a whole site, and only while its phones have one hub. The airtime was not measured.

**Test.** `TestAPhoneWhoseOnlyHubIsRevokedFindsTheOthers`, which failed before.
