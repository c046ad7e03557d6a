# N4633. A silent phone hid a chart's word that its referral was incomplete

**Found by** a review of the code, and then shown by a test.

**How it showed.** A chart on an app said that the patient's referral may be incomplete. Once a phone of the ward fell silent, that sentence named the phone and said nothing of the referral.

**Cause.** The names of silent phones take the place of any sentence that is no caution, on the assumption that it says that nothing is missing. The referral's sentence is no caution either.

**Fix.** The chart then says both. The referral has a shorter sentence for that, which does not call this site's records up to date.

**Cost.** One more sentence in each language.

**Test.** `TestASilentPhoneDoesNotHideThatAReferralIsIncomplete`.
