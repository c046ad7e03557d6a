package record

import (
	"slices"
	"strconv"
	"strings"
)

// A referral is taken in by many writes, and a crash or a lost phone can leave only the first few. The first is always a
// registration that names the file, and the last is the file's cover. A chart with the one and not the other has part of a file.

// AlertCutReferral is the caution on such a chart. Taking the file in again ends it, and so does a later file of its sender's.
const AlertCutReferral = "cut_referral"

// A referralFile is known by its sender, and by when that made it.
type referralFile struct {
	site string
	made int64
}

// fileNamed reads the origin of a file's registration, "…/arrival@MADE", or of its cover, "…/arrival/MADE".
func fileNamed(origin, separator string) (_ referralFile, ok bool) {
	_, rest, found := strings.Cut(origin, Arrival+separator)
	digits, _, _ := strings.Cut(rest, "/")
	made, err := strconv.ParseInt(digits, 10, 64)
	return referralFile{SiteOf(origin), made}, found && err == nil
}

// CutReferrals gives a registration of each file that a chart has only part of. Striking that registration or the cover, or
// giving either to another patient, changes nothing of what came. So both are looked for among all the records of the chart's family.
func (h History) CutReferrals(family History) (cut History) {
	begun := func(r *Record) bool { return r.Kind == KindRegister && OfFile(r.Origin()) }
	if !slices.ContainsFunc(family, begun) {
		return nil
	}
	newest := newestWholeFiles(family)
	met := map[referralFile]bool{}
	for _, r := range slices.Backward(family) {
		if r.Kind == KindReferralReceived && r.Missing && slices.Contains(h, r) {
			break // it may be the cover of any before it, and the chart says that it lacks that
		}
		if !begun(r) {
			continue
		}
		file, named := fileNamed(r.Origin(), "@")
		if made, ended := newest[file.site]; named && !met[file] && (!ended || made < file.made) && h.hasPartOf(r) {
			met[file], cut = true, append(cut, r)
		}
	}
	return cut
}

// hasPartOf reports whether a chart has a file's registration, or a copy that the same phone went on to write on the same wristband.
func (h History) hasPartOf(begun *Record) bool {
	return slices.ContainsFunc(h, func(r *Record) bool {
		return r.ID == begun.ID || r.ID.Phone == begun.ID.Phone && begun.Before(r) && r.Origin() != "" && slices.Equal(r.Entities, begun.Entities)
	})
}

// newestWholeFiles says when each sender made its newest file that was taken in whole, here or by the sender of one that was.
func newestWholeFiles(h History) map[string]int64 {
	newest := map[string]int64{}
	note := func(origin string) {
		file, named := fileNamed(origin, "/")
		if made, met := newest[file.site]; named && (!met || made < file.made) {
			newest[file.site] = file.made
		}
	}
	for _, r := range h {
		if r.Kind == KindReferralReceived {
			note(r.Origin())
			for _, seen := range r.Get(FieldSaw).Array() {
				note(seen.Str)
			}
		}
	}
	return newest
}

// HasCutReferral reports whether a chart's alerts say that it has part of a file. Acknowledging that brings none of the rest.
func HasCutReferral(alerts []Alert) bool {
	return slices.ContainsFunc(alerts, func(a Alert) bool { return a.Kind == AlertCutReferral })
}
