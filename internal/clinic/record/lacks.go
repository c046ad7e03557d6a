package record

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
)

// A Doubt is what the holder of a chart knows of the history that it does not hold.
type Doubt struct {
	Rebuilding bool  // the server is still gathering records
	Since      int64 // though others are missing, the chart has all its essential records, and all since this time; zero if not
	Gaps       bool  // some records are missing whose chart is not known, and they may be this one's
	Unheard    int   // how many phones have not been heard from, or -1 if it is only known that some have not
	Offline    bool  // there is no server to ask
	AsOf       int64 // when this copy was last known to be current, in Unix milliseconds; zero if never
	// Live, if set, says how far colleagues' phones have kept an offline copy current since then.
	Live phrase.Phrase
	// Silences is the phones that may hold doses which the holder lacks.
	Silences []silence.Silence
	// EarlierStay says that the holder may lack a stay that has only just ended, and so a dose before each order's first.
	EarlierStay bool
	// Held says that some of the chart's records await review.
	Held bool
	// LostInReview is when records of the chart awaited review that have since been lost, or zero.
	LostInReview int64
	// UncheckedUntil is as the function of that name gives it for the chart's alerts.
	UncheckedUntil int64
	// CutReferral is as HasCutReferral gives it for the chart's alerts.
	CutReferral bool
	// CautionsOnly is for a paper. That is read long after, and has only part of the chart, so it gives no all-clear.
	CautionsOnly bool
	// Now is the holder's time, if it may have records with no stamp.
	Now int64
	// Lead is how far that time may be ahead of the site's.
	Lead int64
}

// DueOnlyByLead reports whether a time seems to have come, or nearly, but has not if the holder's clock is fast.
func (d Doubt) DueOnlyByLead(at int64) bool {
	return d.Lead != 0 && at > d.Now-d.Lead+OnTime.Milliseconds() && at <= d.Now+OnTime.Milliseconds()
}

// Lacks says in plain words what a chart may lack, allergies first.
func (s Site) Lacks(timeline []*Record, d Doubt) phrase.Phrase {
	missing := slices.DeleteFunc(slices.Clone(timeline), func(r *Record) bool { return !r.Missing || r.Struck })
	unchecked := phrase.When(d.UncheckedUntil != 0, phrase.Say("lacks.unchecked", "time", s.Clock(d.UncheckedUntil)))
	caveat := phrase.Join(" ", phrase.When(d.CutReferral, phrase.Say("lacks.cutReferral")), unchecked, s.SayLostInReview(d.LostInReview),
		phrase.When(d.Held, phrase.Say("lacks.held")), s.caveat(d))
	if len(missing) == 0 {
		return cmp.Or(caveat, phrase.When(!d.CautionsOnly, phrase.Say("lacks.nothing")))
	}
	return phrase.Join(" ", allergyVerdict(missing, d), s.listMissing(missing), caveat)
}

// SayLostInReview gives the caution for a Doubt's LostInReview, or nothing if that is zero.
func (s Site) SayLostInReview(at int64) phrase.Phrase {
	if at == 0 {
		return ""
	}
	return phrase.Say("lacks.heldLost", "time", s.Clock(at))
}

// BearsOnAllergies reports whether a record of some kind could add an allergy to a chart, or restore one.
func BearsOnAllergies(kind string) bool {
	return slices.Contains([]string{KindAllergy, KindRegister, KindMerge, KindSplit, KindCorrection}, kind)
}

// allergyVerdict vouches for the allergies only if no missing record bears on them.
func allergyVerdict(missing History, d Doubt) phrase.Phrase {
	doubtful := slices.ContainsFunc(missing, func(r *Record) bool { return BearsOnAllergies(r.Kind) })
	switch {
	case doubtful || d.CutReferral || d.Held || d.LostInReview != 0 || d.Gaps || d.UncheckedUntil != 0 || d.Since == 0 && d.Rebuilding:
		return phrase.Say("lacks.allergiesIncomplete")
	case d.CautionsOnly:
		return ""
	case d.Offline || d.Unheard != 0 || d.Rebuilding:
		return phrase.Say("lacks.noAllergyKnownMissing")
	}
	return phrase.Say("lacks.allergiesComplete")
}

func (s Site) caveat(d Doubt) phrase.Phrase {
	switch {
	case d.Offline && d.Rebuilding:
		return phrase.Say("lacks.offlineMidRebuild")
	case d.Offline && d.AsOf == 0 && d.Live == "":
		return phrase.Say("lacks.onlyThisPhone")
	case d.Offline && (d.Gaps || d.Unheard != 0):
		return s.caveat(Doubt{Offline: true, AsOf: d.AsOf, Live: d.Live}) + " " + phrase.Say("lacks.earlierToo")
	case d.Live != "":
		return d.Live
	case d.Offline:
		return phrase.Say("lacks.asOf", "time", s.Clock(d.AsOf))
	case d.Since != 0 && !d.Gaps:
		here := phrase.Say("lacks.since", "time", s.Clock(d.Since))
		return phrase.Join(" ", here, s.caveat(Doubt{Unheard: d.Unheard}))
	case d.Rebuilding:
		return phrase.Say("lacks.rebuilding")
	case d.Gaps:
		return phrase.Say("lacks.gaps")
	case d.Unheard < 0:
		return phrase.Say("lacks.someUnheard")
	case d.Unheard > 0:
		return phrase.Say("lacks.unheard", "count", d.Unheard)
	}
	return ""
}

// listMissing names a single record, and counts several by kind.
func (s Site) listMissing(missing History) phrase.Phrase {
	if len(missing) == 1 {
		return phrase.Say("lacks.one", "kind", Noun(missing[0].Kind), "by", s.Attribution(missing[0]))
	}
	latest := slices.MaxFunc(missing, func(a, b *Record) int { return cmp.Compare(a.Time, b.Time) })
	return phrase.Say("lacks.several", "records", countByKind(missing), "time", s.Clock(latest.Time))
}
