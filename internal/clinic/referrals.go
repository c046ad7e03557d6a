package clinic

import (
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// describeReferral puts in words a record that sends a patient to another site.
func describeReferral(r *record.Record) phrase.Phrase {
	title := phrase.Join(" ", phrase.Say("referral.title"), phrase.Label("place.to", r.Field("to")))
	return phrase.Join(phrase.Colon, title, describeLetter(r))
}

// describeReceived says who signed a referral that was taken in, and whether it is complete.
func describeReceived(r *record.Record) phrase.Phrase {
	signed := phrase.Say("referral.signedByPhone", "phone", r.Field("phone"), "key", r.Field("fingerprint"))
	if r.Field("certified") == "true" {
		signed = phrase.Say("referral.signedByServer", "key", r.Field("fingerprint"))
	}
	parts := []phrase.Phrase{
		phrase.Join(phrase.Colon, phrase.Say("referral.from", "site", r.Field("from")), describeLetter(r)),
		phrase.Label("referral.sender", r.Field("sender")), signed,
		phrase.When(r.Field("complete") == "true", phrase.Say("referral.complete")),
	}
	for _, reason := range r.Get("lacks").Array() {
		switch reason.Str {
		case "unsorted":
			parts = append(parts, phrase.Say("referral.lacksUnsorted"))
		case "restricted":
			parts = append(parts, phrase.Say("referral.lacksRestricted"))
		case "attachments":
			parts = append(parts, phrase.Say("referral.lacksAttachments"))
		default:
			parts = append(parts, phrase.Say("referral.lacksRecords"))
		}
	}
	return phrase.List(". ", parts)
}

func describeLetter(r *record.Record) phrase.Phrase {
	return phrase.Join(phrase.Semicolon, r.Field("reason"), phrase.Label("referral.transport", r.Field("transport")),
		phrase.Label("referral.contact", r.Field("contact")), phrase.Label("referral.contactThere", r.Field("contact_there")))
}

// endedBySender raises what still stands here, though a later referral says that its sender has stopped or corrected it.
// The patient is now in this site's care, so its own staff decide.
func endedBySender(in *record.Inbox, h record.History, list *drugs.List) {
	endings := map[string]*record.Record{}
	for _, r := range h.Of(record.KindReferred) {
		if original := r.Field(record.FieldEnds); original != "" {
			endings[original] = r
		}
	}
	if len(endings) == 0 {
		return
	}
	raise := func(r, ending *record.Record) {
		if ending != nil && ending != r && r.Stands() {
			in.Raise(record.AlertReferral, phrase.Say("alert.endedBySender"), record.History{r, ending}, Describe)
		}
	}
	for _, r := range h {
		if ending := endings[record.Original(r.Origin())]; ending != nil && ending.Field("kind") == record.KindCorrection {
			raise(r, ending)
		}
	}
	for _, order := range list.OpenOrders() {
		raise(order, endings[order.Field("continues")])
	}
}
