package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// mostNamed is how many shared wristbands a refusal lists.
const mostNamed = 50

// A Survey is what a site needs to know of an export before it takes any of it.
type Survey struct {
	Events    int
	ForReview int // of those
	Unopened  int // restricted notes that come without their keys
	Authors   []event.PhoneID
	Wards     []roster.Assignment // of each, or empty
	// Wristbands are by clinic.KeyOf.
	Wristbands map[string]*Wristband
	// Bags are the same for the blood that its site labelled itself.
	Bags map[string]*Wristband `json:",omitempty"`
	// SamePatients is the operator's word that a wristband which both sites use is one person's, and a label one bag's.
	SamePatients bool
	Positions    event.Spans // of the events that are not for review
	// Stamps is those, without the made-up ones and with their events' later stamps. ReviewStamps is the positions of the rest.
	Stamps, ReviewStamps event.Spans
	Former               event.Spans `json:",omitempty"` // as far as any term goes in which its events had other positions
	// Extent is every position that the export's site is known to have stamped. Inherited is the same for the sites that
	// it had imported with gaps.
	Extent, Inherited event.Spans
	Unused            event.Spans           `json:",omitempty"` // those of them that hold no record
	Locked            *roster.LockedWrites  `json:",omitempty"`
	FormerLocked      []roster.LockedWrites `json:",omitempty"` // what some of Inherited stand for
	KeptOut           roster.KeptOut        `json:",omitzero"`
	BlindSpells       []roster.BlindSpell   `json:",omitempty"`
	HasLinks          bool                  // some line says what its phone's boot followed
	// Unnamed is the made-up positions of the Extent that stand for losses of unknown size.
	Unnamed event.Spans `json:",omitempty"`
	// DamagedBy is as in export.Gaps.
	DamagedBy int64 `json:",omitempty"`
	End       End
	// Partial is the operator's word to take a file that was cut.
	Partial bool
	// AsNew is the operator's word that the site's own events may get new positions, where their pages are absent.
	AsNew bool
}

// A Wristband is what an export has under one, or under a bag's label, in any spelling.
type Wristband struct {
	Key     string // as it is first written
	First   event.ID
	Origins []Origin
	// Keyed are the writes of a list or a program that the chart begins with. Their ids come from their text, and so may be
	// the same at any site. Began is then the time of the first, and ByPhone the first write that a phone made.
	Keyed   []event.ID `json:",omitempty"`
	Began   int64      `json:",omitempty"`
	ByPhone event.ID   `json:",omitzero"`
}

// An Origin is a phone that wrote a line, and the term that the export has it in. Either can show which site it is of.
type Origin struct {
	Phone event.PhoneID
	Term  event.Term
}

// SurveyOf checks every line of an export.
func SurveyOf(file io.Reader) (Survey, error) {
	survey := Survey{Wristbands: map[string]*Wristband{}, Bags: map[string]*Wristband{}}
	authors := map[event.PhoneID]bool{0: true} // outside systems are no sign of which site it is
	var positions, stamps, reviewStamps, former, through []event.Span
	reached := map[event.Term]uint32{}
	var marks marksMet
	var unplaced, promised stretch.Ranges
	var highest, lastStamped event.Term
	for line, err := range Lines(file) {
		if err != nil {
			return Survey{}, err
		}
		survey.Events++
		highest = max(highest, line.Position.Term)
		marks.add(line.marks)
		for _, at := range line.gaps.Through {
			through = append(through, event.Span{Term: at.Term, From: 1, To: at.Seq})
		}
		if len(line.unplaced) > 0 {
			promised = promised.Union(line.unplaced)
		}
		if line.ForReview || line.unstamped() {
			unplaced.Add(line.ID)
		} else {
			lastStamped = max(lastStamped, line.Position.Term)
		}
		if _, opens := line.key(); !opens && restricted.Is(line.Kind) {
			survey.Unopened++
		}
		survey.HasLinks = survey.HasLinks || line.linked
		survey.noteExtent(&line, reached)
		survey.DamagedBy = max(survey.DamagedBy, line.gaps.DamagedBy)
		if line.ForReview {
			survey.ForReview++
		} else {
			positions = appendPositions(positions, line.Position)
		}
		switch {
		case line.unstamped():
		case line.ForReview:
			reviewStamps = appendPositions(reviewStamps, line.Position)
		default:
			stamps, former = appendPositions(appendPositions(stamps, line.Position), line.again...), appendPositions(former, line.former...)
		}
		if !authors[line.ID.Phone] {
			authors[line.ID.Phone] = true
			survey.Authors = append(survey.Authors, line.ID.Phone)
			survey.Wards = append(survey.Wards, roster.Assignment{Line: line.ID.Phone, Ward: line.Ward})
		}
		for _, entity := range line.Entities {
			if name, local := localName(entity); local {
				survey.add(name, entity.Key, line)
			}
		}
	}
	survey.Positions, survey.Former = event.SpansOf(positions...), event.SpansOf(former...).FromStart()
	survey.Stamps, survey.ReviewStamps = event.SpansOf(stamps...), event.SpansOf(reviewStamps...)
	for term, last := range reached {
		survey.Extent = append(survey.Extent, event.Span{Term: term, From: 1, To: last})
	}
	if survey.End = marks.end(survey.Events); survey.End == EndCut {
		survey.Unnamed = append(survey.Unnamed, export.RestAfter(cmp.Or(lastStamped, highest)).Span())
		survey.Extent, unplaced = append(survey.Extent, through...), unplaced.Union(promised)
	}
	survey.noteUnplaced(unplaced, highest.Number()+1)
	survey.Unnamed = event.SpansOf(survey.Unnamed...)
	survey.Extent = event.SpansOf(survey.Extent...).Union(survey.Unnamed)
	survey.Inherited = event.SpansOf(survey.Inherited...).FromStart()
	return survey, nil
}

// appendPositions joins a position to the last span if it can, as it nearly always can.
func appendPositions(spans []event.Span, positions ...event.Position) []event.Span {
	for _, at := range positions {
		if n := len(spans) - 1; n >= 0 && spans[n].Term == at.Term && spans[n].To+1 == at.Seq {
			spans[n].To++
		} else {
			spans = append(spans, at.Span())
		}
	}
	return spans
}

// noteExtent raises the last known sequence number of each term in which a line shows a position to have been stamped.
func (s *Survey) noteExtent(line *Line, reached map[event.Term]uint32) {
	if line.locked != nil {
		s.Locked = line.locked
	}
	if len(line.unused) > 0 {
		s.Unused = s.Unused.Union(line.unused)
	}
	s.BlindSpells = append(s.BlindSpells, line.blindSpells...)
	s.FormerLocked = append(s.FormerLocked, line.formerLocked...)
	if !line.keptOut.IsZero() {
		s.KeptOut = s.KeptOut.Union(line.keptOut)
	}
	stamped := line.gaps.Own
	if !line.ForReview && !line.unstamped() {
		stamped = slices.Concat(stamped, line.again, []event.Position{line.Position})
	}
	if line.misplaced {
		stamped = append(stamped, line.place.Position)
	}
	for _, at := range stamped {
		reached[at.Term] = max(reached[at.Term], at.Seq)
	}
	for _, at := range line.gaps.Inherited {
		s.Inherited = append(s.Inherited, at.Span())
	}
	for _, at := range line.gaps.Unnamed {
		s.Unnamed = append(s.Unnamed, at.Span())
	}
}

// localName gives the name by which a wristband or a bag's label is compared, and whether each site makes up its own.
func localName(entity event.Entity) (name event.Entity, local bool) {
	name = event.Entity{Type: record.TypeOf(entity), Key: record.KeyOf(entity.Key)}
	return name, name.Type == record.PatientType || name.Type == record.UnitType && blood.IsLocal(entity.Key)
}

func (s *Survey) bandsOf(entityType string) map[string]*Wristband {
	if entityType == record.UnitType {
		return s.Bags
	}
	return s.Wristbands
}

func (s *Survey) add(name event.Entity, key string, line Line) {
	const mostKeyed = 4 // a list's row has two
	band := s.bandsOf(name.Type)[name.Key]
	if band == nil {
		band = &Wristband{Key: key, First: line.ID}
		s.bandsOf(name.Type)[name.Key] = band
	}
	switch {
	case band.First.Phone != 0 || band.ByPhone.Phone != 0:
	case line.ID.Phone != 0:
		band.ByPhone = line.ID
	case len(band.Keyed) < mostKeyed:
		band.Keyed, band.Began = append(band.Keyed, line.ID), cmp.Or(band.Began, line.Time)
	}
	if origin := (Origin{Phone: line.ID.Phone, Term: line.Position.Term}); !slices.Contains(band.Origins, origin) {
		band.Origins = append(band.Origins, origin)
	}
}

// checkPatients refuses an export that would make two people one, or two bags. Every site numbers its own wristbands, and an export
// may have the records of several. So the same wristband means the same person only if its chart began with a record
// that is here, or if each of its lines is of this site, or of the site that this one was moved from, and the chart here is
// not a third site's.
func (im *importer) checkPatients(ctx context.Context, survey Survey) error {
	if survey.SamePatients {
		return nil
	}
	var foreign []foreignBand
	var snapshot *server.Snapshot
	var known origins
	for began := time.Now(); ; wake.After(ctx, 10*pollEvery) {
		err := im.site.Do(ctx, func(s *server.Server) {
			snapshot = s.Snapshot()
			known = origins{founded: s.Founded(), own: map[event.PhoneID]bool{}, imported: s.Roster().FormerWards(), later: s.Roster().ImportedLater()}
			known.continued = s.Roster().Continued()
			for _, m := range s.Roster().Members() {
				known.own[m.Phone] = true
			}
			foreign = foreignBands(s, survey, known.own)
		})
		if err != nil || len(foreign) == 0 {
			return err
		}
		if snapshot.Standing().State != server.Rebuilding {
			break
		}
		if time.Since(began) > im.patience {
			return errors.New("nothing was imported: wait for the rebuild to end, so that this site's own patients are known")
		}
	}
	here, err := spellingsOfNames(snapshot)
	if err != nil {
		return err
	}
	if foreign, err = withoutImported(snapshot, foreign, here); err != nil || len(foreign) == 0 {
		return err
	}
	former, err := known.formerPhones(snapshot)
	if err != nil {
		return err
	}
	// A write through the API has no phone, so it is of the former site only if all of the export is.
	former[0] = len(survey.Authors) > 0 && !slices.ContainsFunc(survey.Authors, func(phone event.PhoneID) bool { return !former[phone] })
	var doubtful []foreignBand
	for _, band := range foreign {
		doubted := slices.ContainsFunc(band.Origins, func(o Origin) bool { return !former[o.Phone] })
		if !doubted {
			if doubted, err = known.ofAThirdSite(snapshot, here[band.name], former); err != nil {
				return err
			}
		}
		if doubted {
			doubtful = append(doubtful, band)
		}
	}
	return refuseShared(doubtful, here, snapshot.Standing())
}

func spellingsOfNames(snapshot *server.Snapshot) (map[event.Entity][]event.Entity, error) {
	spellings := map[event.Entity][]event.Entity{}
	for entity, err := range snapshot.Entities() {
		if err != nil {
			return nil, err
		}
		if name, local := localName(entity); local {
			spellings[name] = append(spellings[name], entity)
		}
	}
	return spellings, nil
}

// A foreignBand is a wristband or a label of the export that has a line of another site.
type foreignBand struct {
	*Wristband
	name  event.Entity
	taken []event.ID // those of its Keyed that a record here has
}

// foreignBands leaves out those of which a phone's record shows that an earlier import began their charts.
func foreignBands(s *server.Server, survey Survey, own map[event.PhoneID]bool) (foreign []foreignBand) {
	isForeign := func(o Origin) bool { return !own[o.Phone] && !isOwnTerm(s, o.Term) }
	for _, entityType := range []string{record.PatientType, record.UnitType} {
		for key, band := range survey.bandsOf(entityType) {
			imported := s.Has(band.First) && (len(band.Keyed) == 0 || band.ByPhone.Phone != 0 && s.Has(band.ByPhone))
			if !imported && slices.ContainsFunc(band.Origins, isForeign) {
				taken := slices.DeleteFunc(slices.Clone(band.Keyed), func(id event.ID) bool { return !s.Has(id) })
				foreign = append(foreign, foreignBand{band, event.Entity{Type: entityType, Key: key}, taken})
			}
		}
	}
	return foreign
}

// withoutImported leaves out the bands whose first record is here with the same time, as it is only if it was imported.
// It refuses an export with a record whose id is on another chart here, since that record would be passed over.
func withoutImported(snapshot *server.Snapshot, bands []foreignBand, here map[event.Entity][]event.Entity) (foreign []foreignBand, _ error) {
	var elsewhere []string
	read := snapshot.Charts()
	lacking := snapshot.Standing().Missing+snapshot.Standing().Pictures.Missing > 0 || len(snapshot.WrittenOff()) > 0
	for _, band := range bands {
		imported := false
		for _, chart := range here[band.name] {
			if len(band.taken) == 0 {
				break
			}
			_, err := read(chart, func(entries []event.Entry) []event.Entry {
				for _, e := range entries {
					imported = imported || e.ID == band.First && (e.Time == band.Began || e.Body == nil)
					band.taken = slices.DeleteFunc(band.taken, func(id event.ID) bool { return id == e.ID })
				}
				return entries[:0]
			})
			if err != nil {
				return nil, err
			}
		}
		if lacking { // the record may be in a page that is known only by its index
			imported, band.taken = imported || slices.Contains(band.taken, band.First), nil
		}
		for _, id := range band.taken {
			elsewhere = append(elsewhere, id.String())
		}
		if !imported {
			foreign = append(foreign, band)
		}
	}
	if slices.Sort(elsewhere); len(elsewhere) > 0 {
		return nil, fmt.Errorf("nothing was imported: %d of the export's ids are on other charts here, as when two sites have listed the same row: %s. "+
			"Change the last digit of each, wherever it occurs in the file", len(elsewhere), listOf(elsewhere))
	}
	return foreign, nil
}

// isOwnTerm reports whether a server of this site opened a term. Each has a random part, so no other site has it.
func isOwnTerm(s *server.Server, term event.Term) bool {
	_, opened := s.Roster().ServerOf(term)
	return opened
}

// refuseShared refuses another site's wristbands and labels if any is in use here, or may be.
func refuseShared(foreign []foreignBand, here map[event.Entity][]event.Entity, standing server.Standing) error {
	shared := map[string][]string{}
	for _, band := range foreign {
		if len(here[band.name]) > 0 {
			shared[band.name.Type] = append(shared[band.name.Type], band.Key)
		}
	}
	var clashes []string
	note := func(keys []string, what, whose string) {
		if slices.Sort(keys); len(keys) > 0 {
			clashes = append(clashes, fmt.Sprintf("%d of its %s are in use here, perhaps for other %s: %s", len(keys), what, whose, listOf(keys)))
		}
	}
	note(shared[record.PatientType], "wristbands", "people")
	note(shared[record.UnitType], "labels of blood", "bags")
	switch {
	case len(clashes) > 0:
		return fmt.Errorf("nothing was imported: the export is of another site, and %s. Change them in the file; or, if this site has "+
			"taken over that one with its patients and its blood, give --same-patients", strings.Join(clashes, "; and "))
	case len(foreign) > 0 && standing.Unsettled():
		return errors.New("nothing was imported: the export is of another site, and records are missing here, so nobody can tell " +
			"which wristbands are in use. Bring back the phones that have them, or write them off")
	}
	return nil
}

func listOf(keys []string) string {
	var quoted []string
	for _, key := range keys[:min(len(keys), mostNamed)] {
		quoted = append(quoted, fmt.Sprintf("%q", key))
	}
	if len(keys) > mostNamed {
		quoted = append(quoted, fmt.Sprintf("and %d more", len(keys)-mostNamed))
	}
	return strings.Join(quoted, ", ")
}
