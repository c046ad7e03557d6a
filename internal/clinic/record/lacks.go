package record

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"lifeboat/internal/clinic/words"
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
	Live string
	// UnheardBefore, if set, is when the server came back. A phone that it has not heard may hold doses from before then.
	UnheardBefore int64
}

// Lacks says in plain words what a chart may lack, allergies first.
func (s Site) Lacks(timeline []*Record, d Doubt) string {
	missing := slices.DeleteFunc(slices.Clone(timeline), func(r *Record) bool { return !r.Missing || r.Struck })
	caveat := s.caveat(d)
	if len(missing) == 0 {
		return cmp.Or(caveat, "Nothing is missing from this chart.")
	}
	return words.Joined(" ", allergyVerdict(missing, d), s.listMissing(missing), caveat)
}

// allergyVerdict vouches for the allergies only if no missing record could add one, or restore one.
func allergyVerdict(missing History, d Doubt) string {
	doubtful := slices.ContainsFunc(missing, func(r *Record) bool {
		return slices.Contains([]string{KindAllergy, KindRegister, KindMerge, KindSplit, KindCorrection}, r.Kind)
	})
	switch {
	case doubtful || d.Gaps || d.Since == 0 && d.Rebuilding:
		return "Allergies may be incomplete."
	case d.Offline || d.Unheard != 0 || d.Rebuilding:
		return "No allergy is known to be missing."
	}
	return "Allergies complete."
}

func (s Site) caveat(d Doubt) string {
	switch {
	case d.Offline && d.Rebuilding:
		return "No server, and the last one was still gathering records, so this chart may lack anything."
	case d.Offline && d.AsOf == 0 && d.Live == "":
		return "No server: this chart has only what was written on this phone."
	case d.Offline && (d.Gaps || d.Unheard != 0):
		return s.caveat(Doubt{Offline: true, AsOf: d.AsOf, Live: d.Live}) + " Some earlier records may not have reached the server either."
	case d.Live != "":
		return d.Live
	case d.Offline:
		return "No server: this chart is as of " + s.Clock(d.AsOf) + ", and may lack anything written since."
	case d.Since != 0 && !d.Gaps:
		here := "Not all records are back from the phones. Allergies, orders, blood and all since " + s.Clock(d.Since) +
			" are here. Earlier doses, vitals, notes, moves and operations may not be."
		return words.Joined(" ", here, s.caveat(Doubt{Unheard: d.Unheard}))
	case d.Rebuilding:
		return "Records are still being gathered from the phones, so this chart may lack anything."
	case d.Gaps:
		return "Some records have not been found, and they may belong to this chart."
	case d.Unheard < 0:
		return "Some phones have not been heard from, and may hold more."
	case d.Unheard == 1:
		return "One phone has not been heard from, and may hold more."
	case d.Unheard > 1:
		return strconv.Itoa(d.Unheard) + " phones have not been heard from, and may hold more."
	}
	return ""
}

// listMissing names a single record, and counts several by kind.
func (s Site) listMissing(missing History) string {
	if len(missing) == 1 {
		return "One " + Noun(missing[0].Kind).One + " " + s.Attribution(missing[0]) + " is missing."
	}
	counts := map[KindName]int{}
	latest := missing[0].Time
	for _, r := range missing {
		counts[Noun(r.Kind)]++
		latest = max(latest, r.Time)
	}
	var parts []string
	for _, n := range slices.SortedFunc(maps.Keys(counts), func(a, b KindName) int { return a.rank - b.rank }) {
		word := n.many
		if counts[n] == 1 {
			word = n.One
		}
		parts = append(parts, strconv.Itoa(counts[n])+" "+word)
	}
	last := len(parts) - 1
	list := words.Joined(" and ", words.Joined(", ", slices.Clone(parts[:last])...), parts[last])
	return list + " are missing, the latest from " + s.Clock(latest) + "."
}
