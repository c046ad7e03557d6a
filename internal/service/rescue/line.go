package rescue

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/host/phonehost/lines"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/export"
)

// seen is an event.Seen in a line: for each span, its first and last position.
type seen struct {
	All       [][2]event.Position `json:"all,omitempty"`
	Essential [][2]event.Position `json:"essential,omitempty"`
}

// WriteLines writes the history as an export does. Then come the events that are for review, marked as that.
func (h *History) WriteLines(w io.Writer) error {
	out := bufio.NewWriterSize(w, 256<<10)
	var line []byte
	lines, marked := 0, export.NewMarker(out)
	omitted, err := h.omittedIfCut()
	if err != nil {
		return err
	}
	gaps := export.GapsOf(h.Missing.Minus(h.view.Returned()), h.roster.FormerExtent().Minus(h.view.Returned()), omitted)
	if len(h.Unnamed) > 0 {
		gaps.Unnamed = []event.Position{{Term: export.MadeUpTerm(h.omitted.NextTerm, h.Unnamed), Seq: 1}}
	}
	write := func(e *event.Entry, end string) error {
		author := h.roster.Author(e.ID.Phone)
		if _, flagged := slices.BinarySearchFunc(h.intruded, e.ID, event.ID.Compare); flagged {
			author.Name += report.AfterRevocation
		}
		e.Again = slices.DeleteFunc(slices.Clone(e.Again), func(at event.Position) bool { return at.Term == h.unsent }) // it is made up
		copied := author.Copied || slices.Contains(h.forked, e.ID.Phone)
		line = export.AppendLine(line[:0], e, export.Author{Name: author.Name, Ward: author.FirstWard, Copied: copied})
		line = bytes.TrimSuffix(export.AddOpened(line, &e.Event, h.noteKeys), []byte("}\n"))
		if e.ID.Phone != 0 && e.ID.Counter == 1 && e.After.Counter == 0 && !e.LinkUnknown() && h.showsBeginnings(e.Position.Term) {
			line = fmt.Appendf(line, `,"after":"%s"`, e.After)
		}
		line = append(bytes.TrimSuffix(gaps.OnLine(lines).AddTo(append(line, "}\n"...)), []byte("}\n")), end...)
		lines++
		_, err := marked.Write(line)
		return err
	}
	err = h.view.History(func(e *event.Entry) error { return write(e, "}\n") })
	for i := 0; i < len(h.review) && err == nil; i++ {
		err = write(&h.review[i], `,"for_review":true}`+"\n")
	}
	if err == nil {
		err = marked.End()
	}
	return errors.Join(err, out.Flush())
}

// A Line is one event of an export, at the position that it had in the old site.
type Line struct {
	event.Event
	Position event.Position
	Stamped  int64 // in Unix seconds; zero if no server stamped it, or the export does not say
	// ForReview is set if a revoked server stamped it, or its phone had no right to write it. The new site keeps it out of the history too.
	ForReview bool
	// Flagged is set if its phone had been revoked, and no operator has accepted it.
	Flagged bool
	Ward    string // its author's first
	Copied  bool   // its author has been on more than one device

	place        event.Place           // where its site listed it, but for any move before a later event of its phone
	former       []event.Position      // the positions that it had had before
	again        []event.Position      // its later stamps
	seenAgain    []event.Spans         // what the servers of those knew, if it is an outside write
	linked       bool                  // the export gives its After, even if that is none
	seenAll      bool                  // the export does not say what was seen
	misplaced    bool                  // the export lists it at its position, and not at its place
	gaps         export.Gaps           // on an export's first line
	locked       *roster.LockedWrites  // likewise
	formerLocked []roster.LockedWrites // likewise
	keptOut      roster.KeptOut        // likewise
	blindSpells  []roster.BlindSpell   // likewise
	unplaced     stretch.Ranges        // likewise
	unused       event.Spans           // on its first lines
	marks        export.Marks
	orderNotes   event.Fields
	inPlace      bool // it keeps its position, and has its counts
	counts       []uint32
	second       bool   // it stands for a later stamp of another line's event
	noteKey      []byte // of a restricted note that the export opened
}

// unstamped reports whether the line is a write that a rescue found in an outbox. Its position is then made up.
func (l *Line) unstamped() bool {
	return l.Stamped == 0 && l.Position.Term == unsentTerm(l.Position.Term.Number())
}

// stamps is every position that the line's event has had, the oldest first.
func (l *Line) stamps() []event.Position {
	if l.unstamped() {
		return nil
	}
	return slices.Concat(l.former, []event.Position{l.Position}, l.again)
}

// Lines reads an export in JSON Lines. It ends with an error that names the first line that is not from one.
func Lines(r io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for raw, err := range lines.Read(r) {
			var line Line
			if err == nil {
				line, err = parseLine(raw)
				if err != nil {
					err = fmt.Errorf("line %d: %w", raw.Number, err)
				}
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
	}
}

// lineFields is what an export's line has besides its write.
type lineFields struct {
	export.Gaps
	export.Marks
	ID            event.ID
	After         *event.ID
	Position      event.Position
	Time          int64
	Stamped       int64
	Seen          *seen
	SeenAsWritten *seen `json:"seen_as_written"`
	Replaces      []event.ID
	Shown         []event.ID
	Fields        string
	OrderNotes    string           `json:"order_notes"`
	NoteKey       string           `json:"note_key"`
	Again         []event.Position `json:"stamped_again_at"`
	SeenAgain     []seen           `json:"seen_again"`
	Former        []event.Position `json:"former_positions"`
	FormerlyAt    event.Position   `json:"formerly_at"`
	ListedBefore  event.Position   `json:"listed_before"`
	ListedAhead   uint64           `json:"listed_ahead,string"`
	ForReview     bool             `json:"for_review"`
	Author        string
	Ward          string `json:"author_ward"`
	Copied        bool   `json:"author_copied"`
}

func parseLine(raw lines.Line) (Line, error) {
	w, err := raw.Write()
	if err != nil && !errors.Is(err, event.ErrTooDeep) { // which an earlier release stored
		return Line{}, err
	}
	var in lineFields
	if err := json.Unmarshal(bytes.TrimPrefix(raw.Text, []byte("\ufeff")), &in); err != nil {
		return Line{}, err
	}
	if in.ID == (event.ID{}) || !in.Position.Span().Valid() {
		return Line{}, errors.New(`it has no "id" or no "position", so it is not from an export`)
	}
	if slices.ContainsFunc(slices.Concat(in.Former, in.Again, in.Own, in.Inherited, in.Unnamed, in.Through, []event.Position{in.Position}), impossible) {
		return Line{}, errors.New("it names a position that no server could have given")
	}
	line := Line{
		Position: in.Position, Stamped: in.Stamped / 1000, ForReview: in.ForReview, Ward: in.Ward, Copied: in.Copied,
		Flagged: strings.HasSuffix(in.Author, report.AfterRevocation),
		place:   in.place(), former: in.Former, again: in.Again, linked: in.linked(), seenAll: in.Seen == nil, gaps: in.Gaps, marks: in.Marks,
	}
	if len(in.Former) == 0 && line.place.Position != in.Position && !in.ForReview {
		line.former, line.misplaced = []event.Position{line.place.Position}, true
	}
	for _, again := range in.SeenAgain {
		line.seenAgain = append(line.seenAgain, spansIn(again.Essential))
	}
	notes, err := hex.DecodeString(in.OrderNotes)
	if line.orderNotes = event.Fields(notes); err != nil || !line.orderNotes.Valid() || export.OrderNotes(line.orderNotes) != line.orderNotes {
		return Line{}, malformed("order_notes")
	}
	line.noteKey, _ = hex.DecodeString(in.NoteKey) // the import counts a note with no good key, and says so
	if line.locked, err = in.locked(); err != nil {
		return Line{}, err
	}
	if line.formerLocked, err = in.formerLocked(); err != nil {
		return Line{}, err
	}
	if line.keptOut, err = in.keptOut(); err != nil {
		return Line{}, err
	}
	if line.blindSpells, err = in.blindSpells(); err != nil {
		return Line{}, err
	}
	if line.unused, err = positionsIn("unused_positions", in.Unused); err != nil {
		return Line{}, err
	}
	if line.unplaced, err = rangesIn("export_unplaced", in.Unplaced); err != nil {
		return Line{}, err
	}
	line.Event, err = in.event(w)
	return line, err
}

func impossible(at event.Position) bool { return at.Term == 0 || !at.Span().Valid() }

func (in *lineFields) linked() bool {
	return in.After != nil && in.ID.Phone != 0 && !event.LostLink(in.ID, *in.After)
}

func (in *lineFields) place() event.Place {
	switch {
	case !impossible(in.ListedBefore):
		place := event.PlaceAt(in.ListedBefore)
		place.Ahead = in.ListedAhead
		return place
	case !impossible(in.FormerlyAt):
		return event.PlaceAt(in.FormerlyAt)
	}
	return event.PlaceAt(in.Position)
}

// event puts a line's event together as its author wrote it, and checks that before it adds any notes.
func (in *lineFields) event(w event.Write) (e event.Event, err error) {
	e = event.Event{ID: in.ID, Time: in.Time, Kind: w.Kind, Entities: w.Entities, Body: w.Body}
	e.Seen = cmp.Or(in.SeenAsWritten, in.Seen).spans()
	if in.linked() && in.After.Counter != 0 {
		e.After = *in.After
	}
	if e.Fields, err = fieldsOf(in.Fields, in.Replaces, in.Shown); err == nil {
		err = e.Check()
	}
	e.RestateSeen(in.Seen.spans())
	if in.ID.Phone != 0 && in.ID.Counter == 1 && !in.linked() {
		e.NoteLinkUnknown()
	}
	return e, err
}

// spans is empty for a line that does not say what was seen.
func (s *seen) spans() event.Seen {
	if s == nil {
		return event.Seen{}
	}
	return event.Seen{All: spansIn(s.All), Essential: spansIn(s.Essential)}
}

func spansIn(ranges [][2]event.Position) event.Spans {
	var spans []event.Span
	for _, r := range ranges {
		span := event.Span{Term: r[0].Term, From: r[0].Seq, To: r[1].Seq}
		if r[0].Term == r[1].Term && span.Term != 0 && span.Valid() {
			spans = append(spans, span)
		}
	}
	return newest(event.SpansOf(spans...))
}

// fieldsOf puts an event's fields together again, byte for byte, from the parts that an export gives.
func fieldsOf(othersInHex string, replaces, shown []event.ID) (event.Fields, error) {
	others, err := hex.DecodeString(othersInHex)
	if err != nil || !event.Fields(others).Valid() {
		return "", errors.New(`"fields" is not as an export writes it`)
	}
	list := func(ids []event.ID) string {
		var value []byte
		for _, id := range ids {
			value = event.AppendEdge(value, id)
		}
		return string(value)
	}
	return event.Fields(others).With(event.TagReplaces, list(replaces)).With(event.TagShown, list(shown)), nil
}

// key is that of a restricted note, if the line has one that opens it.
func (l *Line) key() (key trust.SharedKey, opens bool) {
	copy(key[:], l.noteKey)
	_, err := restricted.OpenWith(&l.Event, key)
	return key, err == nil
}
