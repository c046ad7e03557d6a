package server

import (
	"errors"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/wire"
)

const (
	minRemnant  = 2 << 10 // bytes
	maxRemnants = 64
)

// A remnant is the start of an upload that was cut. Phones hold a page as the same bytes, so any may send the rest.
// It is used only by one whose own answer has its hash, so a forged remnant spoils nothing.
type remnant struct {
	subject subject
	prefix  wire.Prefix
	data    []byte
}

// A subject is what an upload is of: a page at one level, or an outbox.
type subject struct {
	page   event.Span
	level  run.Parts
	outbox *holder
}

func (t *transfer) subject() subject {
	if t.piece.Holder == nil {
		return subject{outbox: t.session.holder}
	}
	return subject{page: t.piece.Spans[0].Page(), level: t.piece.Level}
}

// keepRemnant forgets the oldest ones, if they would be too many or pass the size of the largest upload.
func (s *Server) keepRemnant(t *transfer) {
	data := t.assembly.Bytes()
	if len(data) < minRemnant {
		return
	}
	s.remnants = append(s.remnants, &remnant{t.subject(), wire.PrefixOf(data), data})
	size := 0
	for i, r := range slices.Backward(s.remnants) {
		if size += len(r.data); size > wire.MaxTransfer || len(s.remnants)-i > maxRemnants {
			s.remnants = slices.Delete(s.remnants, 0, i+1)
			return
		}
	}
}

func (s *Server) forgetRemnants(t *transfer) {
	s.remnants = slices.DeleteFunc(s.remnants, func(r *remnant) bool { return r.subject == t.subject() })
}

// offerRemnants names the longest first, since the holder takes the first that fits.
func (s *Server) offerRemnants(t *transfer) {
	t.offered = slices.DeleteFunc(slices.Clone(s.remnants), func(r *remnant) bool { return r.subject != t.subject() })
	if c := t.session; len(t.offered) > 0 && c.revision > 0 && !c.holder.Revoked {
		slices.SortStableFunc(t.offered, func(a, b *remnant) int { return len(b.data) - len(a.data) })
		m := &wire.Resume{Transfer: t.id}
		for _, r := range t.offered {
			m.Prefixes = append(m.Prefixes, r.prefix)
		}
		s.sendNow(c, m)
	}
}

// onResume hands a remnant over to its transfer, which leaves a longer one if it is cut again.
func (s *Server) onResume(c *session, m *wire.Resume) error {
	t := s.findTransfer(c, m.Transfer)
	if t == nil {
		return nil // it was cancelled
	}
	i := slices.IndexFunc(t.offered, func(r *remnant) bool { return slices.Contains(m.Prefixes, r.prefix) })
	if i < 0 {
		return errors.New("an upload that resumes from what was not offered")
	}
	s.remnants = slices.DeleteFunc(s.remnants, func(r *remnant) bool { return r == t.offered[i] })
	t.assembly, t.offered = wire.Resumed(t.offered[i].data), nil
	return nil
}
