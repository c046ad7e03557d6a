package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/trust"
)

// OutsideAuthor is the author's name for writes that no phone made.
const OutsideAuthor = "(outside)"

// A Snapshot is the site at one moment. Its methods are safe on any goroutine, and may read the disk.
type Snapshot struct {
	*ledger.View
	// Taken is the site's time at that moment.
	Taken time.Time
	// Omitted is set only for an export.
	Omitted history.Omitted

	standing      Standing
	extent        event.Spans
	known         event.Spans
	writtenOff    event.Spans
	writtenOffSum event.Hash
	formerGaps    event.Spans
	digested      event.Spans
	awaited       ledger.Awaited
	skipped       []history.Skipped
	unsentOff     stretch.Ranges
	members       map[event.PhoneID]roster.Member
	former        map[event.PhoneID]string
	copied        []event.PhoneID // of the former phones
	facts         int
	unheard       map[event.Term][]event.Unheard
	holdings      roster.Holdings
	absent        []Absentee
	zone          string
	classes       string
	drugs         string
	scores        string
	guide         directory.Guide
	lenders       []*directory.Snapshot
	signer        trust.Server
	notes         noteKeys
	intruded      []event.ID // in the order of event.ID.Compare

	afterFormerGaps event.Spans
	unended         roster.Unended
}

// An Absentee is a line of the roster whose phone is not connected. If this server has never heard it, it has only
// Member, and the Contact and Whole that an earlier server signed for.
type Absentee struct {
	roster.Member
	Contact time.Time
	Heard   bool
	Whole   event.Spans // as it last reported
}

// NewSnapshot is cheap. It is given the events that came in after their phones were revoked, in order.
func NewSnapshot(h *history.History, standing Standing, absent []Absentee, intruded []event.ID) *Snapshot {
	s := &Snapshot{
		View:       h.Ledger.View(),
		standing:   standing,
		extent:     h.Stamped(),
		known:      h.Ledger.Known(),
		writtenOff: h.Roster.WrittenOff(),
		formerGaps: h.FormerGaps(),
		digested:   h.Ledger.Digested(),
		members:    h.Lines(),
		former:     h.Roster.FormerWards(),
		copied:     h.Roster.FormerCopied(),
		facts:      h.Roster.AuthorFacts(),
		unheard:    h.Roster.Unheard(),
		holdings:   h.Roster.Holdings(),
		absent:     absent,
		drugs:      h.Roster.Setting(roster.SettingDrugs),
		scores:     h.Roster.Setting(roster.SettingScores),
		classes:    h.Roster.Setting(roster.SettingDrugClasses),
		zone:       h.Roster.Setting(roster.SettingZone),
		intruded:   intruded,
	}
	s.writtenOffSum = h.WrittenOffSum()
	s.afterFormerGaps, s.unended = h.Roster.AfterFormerGaps(), h.Roster.Unended()
	s.Sure = standing.State == Rebuilding
	if standing.State != Rebuilding {
		s.awaited, s.skipped, s.unsentOff = h.Named(), h.Skipped(), h.Roster.UnsentWrittenOff()
	}
	return s
}

// Standing is the site's.
func (s *Snapshot) Standing() Standing { return s.standing }

// AwaitPictures gives the snapshot the standing WithPictures. It must be called before the snapshot is shared.
func (s *Snapshot) AwaitPictures() { s.standing = s.standing.WithPictures() }

// AddException adds one to the standing. It must be called before the snapshot is shared.
func (s *Snapshot) AddException(text string) { s.standing.Except = append(s.standing.Except, text) }

// Awaiting says whether history is still being gathered, and gives the standing's Silences.
func (s *Snapshot) Awaiting() (rebuilding bool, silences []silence.Silence) {
	return s.standing.State == Rebuilding, s.standing.Silences
}

// GuideBy gives the snapshot the directory, by whose counts it names the charts of pages that are absent.
// The first snapshot that the server took may know patients whom the guide's does not.
func (s *Snapshot) GuideBy(guide directory.Guide, first *directory.Snapshot) {
	s.guide = guide
	s.lenders = []*directory.Snapshot{first, guide.Snapshot()}
}

// FullestCharts is Charts with the entries that only the directory's snapshot has, so that a patient whose registration
// is in an absent page still has a name and a bed.
func (s *Snapshot) FullestCharts() event.ChartReader { return s.WithLent(s.Charts()) }

// WithLent adds those entries to what any reader of the snapshot's charts gives.
func (s *Snapshot) WithLent(read event.ChartReader) event.ChartReader {
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		lender := slices.IndexFunc(s.lenders, func(l *directory.Snapshot) bool { return l.Charts[entity].Len() > 0 })
		if lender < 0 {
			return read(entity, thin)
		}
		entries, err := read(entity, nil)
		if merged, _, ok := s.lenders[lender].Lend(entity, entries, s.known, s.extent); ok {
			entries = merged
		}
		if thin != nil && err == nil {
			entries = thin(entries)
		}
		return entries, err
	}
}

// Counted is the positions that no index names, and whose entities the list of gaps counts all the same.
func (s *Snapshot) Counted() event.Spans { return s.guide.Counted() }

// Extent is every position that is known to have been stamped.
func (s *Snapshot) Extent() event.Spans { return s.extent }

// WrittenOff is the positions that were given up for lost.
func (s *Snapshot) WrittenOff() event.Spans { return s.writtenOff }

// BlindSpells is the roster's.
func (s *Snapshot) BlindSpells() []roster.BlindSpell { return s.standing.BlindSpells }

// Zone is the name of the site's time zone, or empty if it has none.
func (s *Snapshot) Zone() string { return s.zone }

// Drugs is the site's own table of drugs, or empty if it has set none.
func (s *Snapshot) Drugs() string { return s.drugs }

// Scores is the site's table of early warning scores, or empty if it has set none.
func (s *Snapshot) Scores() string { return s.scores }

// DrugClasses is the site's table for warnings of allergy, or empty if it has set none.
func (s *Snapshot) DrugClasses() string { return s.classes }

// AfterRevocation ends the name of an event's author, if the event came in after that phone was revoked.
const AfterRevocation = " (after it was revoked)"

// Author is the name of the phone that wrote an event, flagged if the event came in after that phone was revoked.
func (s *Snapshot) Author(id event.ID) string {
	_, imported := s.former[id.Phone]
	// Imports before 0.6.0 left no note of their authors, but a whole site has every enrolment of its own.
	name := nameOf(s.members[id.Phone], id.Phone, imported || s.standing.State == Whole)
	if _, flagged := slices.BinarySearchFunc(s.intruded, id, event.ID.Compare); flagged {
		return name + AfterRevocation
	}
	return name
}

func nameOf(m roster.Member, phone event.PhoneID, imported bool) string {
	switch {
	case phone == 0:
		return OutsideAuthor
	case m.Line != 0:
		return m.Name
	case imported:
		return fmt.Sprintf("(former phone %08x)", uint32(phone))
	}
	return fmt.Sprintf("(unknown phone %08x)", uint32(phone)) // a damaged disk can keep its records and lose its enrolment
}

// AuthorFacts is the roster's.
func (s *Snapshot) AuthorFacts() int { return s.facts }

// CopiedPhones are those that have been on more than one device, in order.
func (s *Snapshot) CopiedPhones() []event.PhoneID {
	phones := slices.Clone(s.copied)
	for line, m := range s.members {
		if m.Copied && line == m.Phone {
			phones = append(phones, line)
		}
	}
	slices.Sort(phones)
	return phones
}

// Unheard is the roster's.
func (s *Snapshot) Unheard() map[event.Term][]event.Unheard { return s.unheard }

// Holdings are as the roster gave them.
func (s *Snapshot) Holdings() roster.Holdings { return s.holdings }

// Ward is the ward of the phone that wrote an event.
func (s *Snapshot) Ward(id event.ID) string {
	return cmp.Or(s.members[id.Phone].FirstWard, s.former[id.Phone])
}

// Wards are those that have a phone, each once and in order.
func (s *Snapshot) Wards() []string { return roster.Wards(maps.Values(s.members)) }
