package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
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

// raiseReferred raises what the referrals that were taken in leave for staff here to decide.
func (p person) raiseReferred(in *record.Inbox, list *drugs.List) {
	for _, begun := range p.CutReferrals(p.family.All) {
		in.Raise(record.AlertCutReferral, phrase.Say("alert.cutReferral"), record.History{begun}, Describe).Remedy = phrase.Say("remedy.cutReferral")
	}
	changedBySender(in, p.History)
	usedMeanwhile(in, p.History)
	linkedMeanwhile(in, p.History)
	p.takenInApart(in)
	sendersHazards(in, p.History)
	ordersEndedBySender(in, p.History, list, withdrawnBySender(in, p.History))
	for _, cover := range p.stays.Last().Records.Covers() {
		if record.InFuture(cover.Made(), cover.Written()) && p.stays.Last().Discharge == nil {
			in.Raise(record.AlertClock, ClockAhead(cover.Made()-cover.Written()), record.History{cover}, Describe)
		}
		if behind := cover.Get(record.FieldBehind).Int(); behind > 0 && p.stays.Last().Discharge == nil {
			in.Raise(record.AlertClock, ClockBehind(behind), record.History{cover}, Describe)
		}
	}
}

// MayBeOnePerson tells of another chart that a referral could not be told from.
func MayBeOnePerson(key string) phrase.Phrase { return phrase.Label("alert.mayBeOnePerson", key) }

// takenInApart raises each such chart once, until the two are merged.
func (p person) takenInApart(in *record.Inbox) {
	met := slices.Clone(p.Keys)
	for _, r := range slices.Concat(p.Covers(), p.Of(record.KindTask)) {
		for _, other := range record.Head(r.Get(record.FieldMayBe).Array(), record.LeastReach) {
			if !slices.Contains(met, other.Str) {
				met = append(met, other.Str)
				id := record.AlertID(record.AlertReferral, record.History{r}) + ":" + other.Str
				alert := record.Alert{ID: id, Kind: record.AlertReferral, Entity: in.Entity, Time: r.Written(), Events: []event.ID{r.ID}, Acknowledged: in.Acked[id]}
				in.Add(alert, func() phrase.Phrase { return MayBeOnePerson(other.Str) + "." })
			}
		}
	}
}

// sendersHazards raises the hazards of another site's transfusions that it had not decided about.
func sendersHazards(in *record.Inbox, h record.History) {
	kinds := map[string][]string{} // by transfusion
	for _, cover := range h.NewestCovers() {
		for _, hazard := range record.Tail(cover.Get("hazards").Array(), record.LeastReach) {
			origin := hazard.Get("origin").Str
			kinds[origin] = append(kinds[origin], hazard.Get("kind").Str)
		}
	}
	for _, r := range h.Of(record.KindReferred) {
		for _, kind := range []string{record.AlertMismatch, record.AlertUnfit, record.AlertUnreceived, record.AlertUnit} {
			if len(kinds) > 0 && slices.Contains(kinds[r.Origin()], kind) {
				in.RaiseHazard(kind, phrase.Label("blood.hazard", kind), record.History{r}, Describe)
			}
		}
	}
}

// ClockAhead tells of a file that was made so many milliseconds after it was taken in.
func ClockAhead(ms int64) phrase.Phrase {
	return phrase.Label("alert.senderClock", words.Duration(time.Duration(ms)*time.Millisecond))
}

// ClockBehind tells of a sender whose clock was slow by so many milliseconds.
func ClockBehind(ms int64) phrase.Phrase {
	return phrase.Label("alert.senderSlow", words.Duration(time.Duration(ms)*time.Millisecond))
}

// withdrawnBySender raises what still stands here, though a later referral says that its sender has corrected it.
// The patient is now in this site's care, so its own staff decide. It gives the withdrawals, by what they end.
func withdrawnBySender(in *record.Inbox, h record.History) map[string]*record.Record {
	withdrawals := map[string]*record.Record{}
	for _, r := range h.Of(record.KindReferred) {
		if ended := r.Field(record.FieldEnds); ended != "" && r.Field("kind") == record.KindCorrection {
			if origin, _, _ := strings.Cut(r.Origin(), record.Withdrawn); record.SiteOf(ended) != record.SiteOf(origin) {
				// It is this site's own record, which has all its facts, and may have been restated for a later stay.
				withdrawals[origin], ended = r, record.Original(ended)
			}
			withdrawals[ended] = r
		}
	}
	if len(withdrawals) == 0 {
		return nil
	}
	for _, r := range h {
		// A file's details are not withdrawn with the registration that began the sender's stay: later files change them.
		changeable := record.OfFile(r.Origin()) && !strings.HasSuffix(r.Origin(), record.Arrival)
		if r.Stands() && !changeable && (r.Kind != record.KindReferred || r.Field("kind") != record.KindCorrection) {
			raiseEnded(in, r, cmp.Or(withdrawals[record.Original(r.Origin())], withdrawals[r.Identity()]))
		}
	}
	return withdrawals
}

func raiseEnded(in *record.Inbox, r, ending *record.Record) {
	if ending != nil {
		in.Raise(record.AlertReferral, phrase.Say("alert.endedBySender"), record.History{r, ending}, Describe)
	}
}

// changedBySender raises the details that a later referral has replaced, until somebody who has seen that records each again.
func changedBySender(in *record.Inbox, h record.History) {
	registrations := h.Of(record.KindRegister)
	for i, r := range registrations {
		replaced, settled := r.Get(record.FieldReplaced), true
		for name := range replaced.Map() {
			settled = settled && slices.ContainsFunc(record.Head(registrations[i+1:], record.LeastReach), func(later *record.Record) bool {
				return later.Origin() == "" && later.GoesBy(r) && (later.Field(name) != "" || later.Clears(name))
			})
		}
		if !settled {
			before := identity.Particulars(record.Draft(record.KindRegister, []byte(replaced.Raw)))
			in.Raise(record.AlertReferral, phrase.Label("alert.changedBySender", before), record.History{r}, Describe)
		}
	}
}

// usedMeanwhile raises a referred patient who was given a wristband as unused, while a machine that was out of touch gave it
// to an arrival too.
func usedMeanwhile(in *record.Inbox, h record.History) {
	arrivals := record.Tail(slices.DeleteFunc(h.Of(record.KindRegister), func(r *record.Record) bool { return !r.Admits() && !r.First }), record.LeastReach)
	first := func(r *record.Record) bool { return r.Field(record.FieldFirst) == "true" }
	i := slices.IndexFunc(arrivals, first)
	if i < 0 {
		return
	}
	referred := arrivals[i]
	for _, r := range arrivals {
		knew := func(same *record.Record) bool {
			return same.Kind == record.KindRegister && same.Origin() == referred.Origin() && r.GoesBy(same)
		}
		another := r.Origin() == "" || first(r) && record.Original(r.Origin()) != record.Original(referred.Origin())
		if another && r.Band() == referred.Band() && r.Refiled == "" && !slices.ContainsFunc(h, knew) {
			in.Raise(record.AlertReferral, phrase.Label("alert.sharedWristband", r.Key(record.PatientType)), record.History{referred, r}, Describe)
		}
	}
}

// linkedMeanwhile is usedMeanwhile for the patient's other wristbands, each of which a referral joins to their chart if it is unused.
func linkedMeanwhile(in *record.Inbox, h record.History) {
	for _, link := range record.Tail(h.Of(record.KindMerge), record.MostTies) {
		if link.Field(record.FieldFirst) != "true" {
			continue
		}
		anothers := func(r *record.Record) bool {
			return r.Kind == record.KindRegister && r.Stands() && r.Band() == link.Band() && r.Origin() == "" && r.Refiled == "" && !r.GoesBy(link)
		}
		if i := slices.IndexFunc(h, anothers); i >= 0 {
			in.Raise(record.AlertReferral, phrase.Label("alert.sharedWristband", link.Key(record.PatientType)), record.History{link, h[i]}, Describe)
		}
	}
}
