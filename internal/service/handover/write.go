package handover

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/crypto/nacl/secretbox"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A server stamps one record's writes at a time, and nothing else meanwhile.
const writesInRecord = 256

// A sealer writes records until one fails.
type sealer struct {
	out     io.Writer
	key     [32]byte
	records sequence
	err     error
}

// newSealer draws the file's key, and writes all that precedes the records.
func newSealer(out io.Writer, site trust.Key, to audience) (s *sealer, preamble []byte) {
	s = &sealer{out: out}
	_, _ = rand.Read(s.key[:]) // it never fails
	preamble, s.err = to.preamble(site, s.key)
	if s.err == nil {
		_, s.err = out.Write(preamble)
	}
	return s, preamble
}

func (s *sealer) put(record any) {
	if s.err != nil {
		return
	}
	sealed := secretbox.Seal(nil, pack.Encode(record), s.records.next(), &s.key)
	_, s.err = s.out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed...))
}

// Write makes a phone's file. It changes nothing on the phone, which hands the same over again when it returns.
// It gives the file's last record, which says what that lacks.
func Write(out io.Writer, p *phone.Phone, now clock.Now) (End, error) {
	to, err := audienceOf(p.Status().Site, p.Roster())
	if err != nil {
		return End{}, err
	}
	s, preamble := newSealer(out, p.Status().Site, to)
	head := Head{Phone: p.Key(), Saved: p.SiteTime(now), Roster: p.Roster().Beyond(nil), Checkpoints: p.Checkpoints()}
	head.Signature = p.SignHandover(head.message(preamble))

	s.put(head)
	unreadable := s.putHistory(p)
	s.putOutbox(p)
	unreadable += s.putCarried(p)
	for _, part := range p.SnapshotAndCounts() {
		s.put(Record{Part: &part})
	}
	writes := p.UnreadableWrites()
	if _, unnamed := p.UnreadWrites(); unnamed {
		writes = max(writes, 1)
	}
	end := End{Unreadable: unreadable + writes}
	s.put(Record{End: &end})
	return end, s.err
}

func (s *sealer) putHistory(p *phone.Phone) (unreadable int) {
	for _, it := range slices.Concat(p.RunStore().Items(), p.RunStore().Withheld()) {
		if r, err := p.RunStore().Read(it); err == nil {
			s.put(Record{Run: &r})
		} else {
			unreadable++
		}
	}
	for _, it := range p.Shares().Items() {
		if held, err := p.Shares().Read(it); err == nil {
			s.put(Record{Share: &held})
		} else {
			unreadable++
		}
	}
	return unreadable
}

func (s *sealer) putOutbox(p *phone.Phone) {
	var writes []event.Event
	size := 0
	for w := range p.OutboxInTurn() {
		if w.Verdict.Final() {
			continue
		}
		writes = append(writes, w.Event)
		size += len(w.Event.Body)
		if len(writes) == writesInRecord || size >= wire.MaxBatchBytes {
			s.put(Record{Writes: writes})
			writes = nil
			size = 0
		}
	}
	if len(writes) > 0 {
		s.put(Record{Writes: writes})
	}
}

func (s *sealer) putCarried(p *phone.Phone) (unreadable int) {
	rivals := p.Carried().Listing().Rivals
	for _, it := range p.Carried().Items() {
		if carried, err := p.Carried().Read(it); err == nil {
			s.put(Record{Carried: &Carried{Stretch: carried, HasRival: rivals.Overlaps(it.IDs)}})
		} else {
			unreadable++
		}
	}
	return unreadable
}
