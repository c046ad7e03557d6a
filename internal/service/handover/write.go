package handover

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"

	"golang.org/x/crypto/nacl/box"
	"golang.org/x/crypto/nacl/secretbox"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A server stamps one record's writes at a time, and nothing else meanwhile.
const writesInRecord = 256

var errNoKey = errors.New("this phone has not met a server of this release, so it has no key to lock the file with; it must connect once")

// A sealer writes records until one fails.
type sealer struct {
	out     io.Writer
	key     [32]byte
	records sequence
	err     error
}

// newSealer draws the file's key, and writes all that precedes the records.
func newSealer(out io.Writer, site trust.Key, public [32]byte) (s *sealer, preamble []byte) {
	s = &sealer{out: out}
	_, _ = rand.Read(s.key[:]) // it never fails
	preamble, s.err = box.SealAnonymous(slices.Concat([]byte(magic), site[:]), s.key[:], &public, rand.Reader)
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
func Write(out io.Writer, p *phone.Phone, now clock.Now) error {
	public, err := hex.DecodeString(p.Roster().Setting(roster.SettingHandoverKey))
	if err != nil || len(public) != len([32]byte{}) {
		return errNoKey
	}
	s, preamble := newSealer(out, p.Status().Site, [32]byte(public))
	head := Head{Phone: p.Key(), Saved: p.SiteTime(now), Roster: p.Roster().Beyond(nil), Checkpoints: p.Checkpoints()}
	head.Signature = p.SignHandover(head.message(preamble))

	s.put(head)
	unreadable := s.putHistory(p)
	s.putOutbox(p)
	s.put(Record{End: &End{Unreadable: unreadable + p.UnreadableWrites()}})
	return s.err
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
	for _, w := range p.Outbox() {
		if w.State == event.Refused {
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
