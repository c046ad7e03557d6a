package referral

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A siteID begins the origin of each record that a site wrote.
type siteID string

func idOf(site trust.Key) siteID { return siteID(hex.EncodeToString(site[:8])) }

func (s siteID) origin(id event.ID) string { return string(s) + ":" + id.String() }

// original names, as every site does, the record that one here is or is a copy of.
func (s siteID) original(r *record.Record) string {
	return record.Original(cmp.Or(r.Origin(), s.origin(r.ID)))
}

// abroad turns a record's identity at this site into its name in a file, and atHome does the reverse.
func (s siteID) abroad(identity string) string {
	var id event.ID
	if identity != "" && id.UnmarshalText([]byte(record.Original(identity))) == nil {
		return string(s) + ":" + identity
	}
	return identity
}

func (s siteID) atHome(origin string) string { return strings.TrimPrefix(origin, string(s)+":") }

func renamed(byName map[string]bool, rename func(string) string) map[string]bool {
	all := map[string]bool{}
	for name, value := range byName {
		all[rename(name)] = value
	}
	return all
}

// A fact is one thing that a record says. It is the same at every site, in every stay and in every release's files.
type fact struct {
	original string
	kind     string // what it counts as, which is record.KindReferred if it is only read
	part     string // an allergy's substance or a task's kind, since one record can give several
}

// factsIn gives what a record says, given its original's name.
func factsIn(original string, r *record.Record) (facts []fact) {
	for _, allergy := range drugs.Statements(r) {
		facts = append(facts, fact{original, record.KindAllergy, allergy.Substance})
	}
	switch {
	case r.Kind == record.KindSurgery:
		facts = append(facts, fact{original, record.KindTask, tasks.Packs}, fact{original, record.KindTask, tasks.Theatre})
	case r.Kind == record.KindTask && r.Field("done") == "":
		facts = append(facts, fact{original, record.KindTask, tasks.KindOf(r)})
	case r.Kind == record.KindDose && (!drugs.Given(r) || r.Field("resourceType") != ""): // one FHIR resource can tell of an infusion and of its halt
		facts = append(facts, fact{original, record.KindDose, "withheld"})
	}
	return append(facts, fact{original: original, kind: r.Kind})
}

func (l Line) draft() *record.Record { return record.Draft(l.Kind, l.Body) }

// fact gives what one of a file's Current lines says.
func (l Line) fact() fact { return factsIn(record.Original(l.Origin), l.draft())[0] }

// closes gives the task that a line closes.
func (l Line) closes() fact {
	return fact{record.Original(l.Ends), record.KindTask, tasks.KindOf(l.draft())}
}

// withdraws reports whether a line says that a site has taken a record off the patient's chart.
func (l Line) withdraws() bool { return l.Kind == record.KindCorrection }

// withdrawer gives the site that made the withdrawal with an origin. Unless that says otherwise, it is the original's own.
func withdrawer(origin string) siteID {
	_, by, _ := strings.Cut(origin, record.Withdrawn+"/")
	return siteID(record.SiteOf(cmp.Or(by, origin)))
}

// A copyName is a copy's origin, as it is written, and its kind. A chart strikes every copy but the first with one name.
type copyName struct{ origin, kind string }

// An index has all that a site holds of one patient, whether it wrote that itself or was sent it, struck or not.
type index struct {
	records     record.History
	origins     map[copyName]bool
	facts       map[fact]record.History
	originals   map[string]bool
	closings    map[fact]record.History   // what has closed each task, and stands
	withdrawals map[string]record.History // those that stand, by the original that they end
}

func newIndex(site siteID, records record.History) index {
	x := index{records, map[copyName]bool{}, map[fact]record.History{}, map[string]bool{}, map[fact]record.History{}, map[string]record.History{}}
	originals := map[event.ID]string{}
	for _, r := range records {
		original := site.original(r)
		originals[r.ID], x.origins[copyName{r.Origin(), r.Kind}] = original, true
		x.originals[original] = x.originals[original] || !r.Missing
		switch {
		case r.Missing:
		case !r.IsWithdrawal():
			for _, f := range factsIn(original, r) {
				x.facts[f] = append(x.facts[f], r)
			}
		case r.Stands():
			x.withdrawals[original] = append(x.withdrawals[original], r)
		}
	}
	for _, r := range records.Of(record.KindTask, record.KindReferred, record.KindLabs, record.KindXRay) {
		if done := cmp.Or(r.Referred(), r); done.Kind == record.KindTask && done.Field("done") != "" || r.IsReport() && r.Origin() == "" {
			opener := cmp.Or(originals[tasks.ClosedBy(r)], record.Original(site.abroad(r.Field(record.FieldEnds))))
			task := fact{opener, record.KindTask, tasks.KindOf(done)}
			x.closings[task] = append(x.closings[task], r)
		}
	}
	return x
}

func (x index) stands(f fact) bool { return slices.ContainsFunc(x.facts[f], (*record.Record).Stands) }

// struck reports whether staff have struck a fact as it was last stated. An earlier stay's record of it may still stand.
func (x index) struck(f fact) bool {
	last := x.facts[f].Last()
	return last != nil && !slices.ContainsFunc(x.facts[f], func(r *record.Record) bool { return r.Stands() && r.Origin() == last.Origin() })
}
