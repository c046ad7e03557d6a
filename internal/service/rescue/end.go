package rescue

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// Neither a file nor its import passes for whole before its end. A site knows what it lacks by position, so what has no
// position is given one in a made-up term.

// An End says how much of its export a file is known to have.
type End int

// The ends of a file.
const (
	EndUnmarked End = iota // it is of a release that marked none, so it may lack its last lines
	EndWhole
	EndCut // it lacks lines that its export had
)

// ErrCut refuses a file that is only part of an export.
var ErrCut = errors.New("it is only part of an export: it was cut short, or has lost lines. Export or copy it again. " +
	"If that cannot be done, give --partial, and the site will say that it lacks the rest")

// SurveyOfFile is SurveyOf, but leaves out a last line that the cutting of the file has torn. It gives the size of the rest.
func SurveyOfFile(file io.ReadSeeker) (_ Survey, size int64, _ error) {
	read := &lineEnds{Reader: file}
	survey, err := SurveyOf(read)
	if err == nil || !read.ended || read.whole == read.size {
		return survey, read.size, err
	}
	if _, errSeek := file.Seek(0, io.SeekStart); errSeek == nil {
		if part, errPart := SurveyOf(io.LimitReader(file, read.whole)); errPart == nil && part.End == EndCut {
			return part, read.whole, nil
		}
	}
	return survey, 0, err
}

// lineEnds notes how many bytes have been read, and how many of those are in whole lines.
type lineEnds struct {
	io.Reader
	size, whole int64
	ended       bool
}

func (r *lineEnds) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if i := bytes.LastIndexByte(b[:n], '\n'); i >= 0 {
		r.whole = r.size + int64(i) + 1
	}
	r.size, r.ended = r.size+int64(n), errors.Is(err, io.EOF)
	return n, err
}

// marksMet adds up the marks of a file, which may be several exports end to end.
type marksMet struct{ begun, ended, counted int }

func (m *marksMet) add(marks export.Marks) {
	if marks.Begins {
		m.begun++
	}
	if marks.Ends > 0 {
		m.ended, m.counted = m.ended+1, m.counted+marks.Ends
	}
}

func (m marksMet) end(lines int) End {
	switch {
	case m.begun > m.ended || m.counted > lines:
		return EndCut
	case m.counted < lines:
		return EndUnmarked
	}
	return EndWhole
}

// noteUnplaced has the site await the lines that no position of the Extent stands for, so that an import which stops before
// them leaves gaps. Each closes when its write comes.
func (s *Survey) noteUnplaced(ids stretch.Ranges, number uint32) {
	const mostRanges = 200 // in one record of the roster
	for some := range slices.Chunk(ids, mostRanges) {
		locked := roster.LockedWrites{IDs: some, StandIns: export.MadeUpTerm(number, some)}
		s.FormerLocked = append(s.FormerLocked, locked)
		s.Inherited = append(s.Inherited, event.Span{Term: locked.StandIns, From: 1, To: uint32(min(int64(some.Len()), event.MaxSeq))})
	}
}

// restsBrought picks the gaps that stand for the rest of an earlier file, where this one is a whole export that goes as far as
// that one was known to go: to the end of its last term, and through every position that is still missing.
// Nothing says how far a damaged disk went, so no file closes its gap: even a later one may come from restored phones.
// A rest that came through another site stays open, since that site's export does not say how far it was known to go.
func (s *Survey) restsBrought(gaps event.Spans, imports *roster.Roster) (brought event.Spans) {
	if s.End != EndWhole || len(s.Unnamed) > 0 {
		return nil
	}
	accounted := s.Extent
	for _, own := range s.Extent {
		accounted = accounted.Union(event.Spans{export.RestAfter(own.Term).Span()})
	}
	for _, locked := range imports.LockedWrites() { // each of those closes when its write comes
		accounted = accounted.Union(gaps.OfTerm(locked.StandIns))
	}
	for _, own := range s.Extent {
		rest := gaps.OfTerm(export.RestAfter(own.Term).Term)
		earlier := imports.ImportedWith(rest)
		if len(earlier) == 0 || imports.DamagedBy(rest) != 0 {
			continue
		}
		if beyond := earlier.Minus(accounted); len(beyond.Intersect(gaps))+len(beyond.OfTerm(own.Term)) == 0 {
			brought = brought.Union(rest)
		}
	}
	return brought
}

// omittedIfCut is what a rescue's file omits, with what it has.
func (h *History) omittedIfCut() (history.Omitted, error) {
	omitted, known := h.omitted, h.view.Known()
	stamped := known.Minus(known.OfTerm(h.unsent))
	omitted.Listed = stamped.Minus(h.view.Lacks(stamped)).Minus(omitted.Unused)
	for e, err := range h.view.HeldExcept(stamped) {
		if err != nil {
			return omitted, err
		}
		omitted.Unplaced.Add(e.ID)
	}
	for i := range h.review {
		omitted.Unplaced.Add(h.review[i].ID)
	}
	return omitted, nil
}
