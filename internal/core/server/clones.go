package server

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

const (
	bootsPrefix = "sb"
	maxBoots    = 64 // remembered for each line
)

// noteBoot spots a second device with a phone's key, and gives one of the two a line of its own. A device shows its
// recent boots, oldest first, and on one device each list carries on from the last.
func (s *Server) noteBoot(h *holder, boots []uint64) error {
	if h.Revoked {
		return nil
	}
	if notes(h).boots == nil {
		_ = pack.Load(s.store, bootsKey(h.Line), &notes(h).boots) // with no record, this device is the first that is heard
	}
	present := boots[len(boots)-1]
	shared := slices.ContainsFunc(boots, func(boot uint64) bool { return slices.Contains(notes(h).boots, boot) })
	switch {
	case h.Superseded:
		return s.welcomeBack(h)
	case len(notes(h).boots) == 0:
	case !shared && !notes(h).greeted: // it may have started many times under another server
	case slices.Contains(boots, lastBoot(h)):
	case s.terms.Open() == 0:
		return errNotYet
	default:
		// A boot that another has followed is heard again only if there are two devices. Otherwise the device that
		// was last heard may have been overwritten from a backup, so it is not waited for until it shows itself.
		return s.splitLine(h, boots, !slices.Contains(notes(h).boots, present))
	}
	if len(notes(h).boots) == 0 || present != lastBoot(h) {
		s.rememberBoots(h, boots)
	}
	notes(h).greeted = true
	return nil
}

func lastBoot(h *holder) uint64 { return notes(h).boots[len(notes(h).boots)-1] }

// splitLine leaves a line to the device that is connecting. The one that was last heard on it gets a new line,
// marked by a boot that is not in the other's past.
func (s *Server) splitLine(h *holder, boots []uint64, superseded bool) error {
	clone := &roster.Clone{Phone: h.Phone, Boot: lastBoot(h)}
	notes(h).boots = slices.DeleteFunc(notes(h).boots, func(boot uint64) bool { return !slices.Contains(boots, boot) })
	s.rememberBoots(h, boots)
	h.Heard = false
	if h.Session != nil {
		s.drop(h.Session)
	}
	return cmp.Or(s.announce(roster.Change{Clone: clone, Superseded: superseded}), errNotYet)
}

// welcomeBack has the roll call wait for a superseded device, which has turned out to exist.
func (s *Server) welcomeBack(h *holder) error {
	if s.terms.Open() == 0 {
		return errNotYet
	}
	return cmp.Or(s.announce(roster.Change{WriteOff: &roster.WriteOff{Line: h.Line, Undo: true}}), errNotYet)
}

// rememberBoots adds a device's list to its line's.
func (s *Server) rememberBoots(h *holder, boots []uint64) {
	notes(h).boots = slices.DeleteFunc(notes(h).boots, func(boot uint64) bool { return slices.Contains(boots, boot) })
	notes(h).boots = append(notes(h).boots, boots...)
	notes(h).boots = notes(h).boots[max(0, len(notes(h).boots)-maxBoots):]
	s.bootsUnsaved = append(s.bootsUnsaved, h)
}

// saveBoots lets a restarted server spot a clone too. It waits for a rebuild to end, in which a put for each
// connection would hold up the welcomes behind a sync.
func (s *Server) saveBoots() {
	if len(s.bootsUnsaved) == 0 || s.wasWorking {
		return
	}
	for _, h := range s.bootsUnsaved {
		s.store.Put(bootsKey(h.Line), pack.Record(notes(h).boots))
	}
	s.bootsUnsaved = nil
}

func bootsKey(line event.PhoneID) string {
	return string(binary.BigEndian.AppendUint32([]byte(bootsPrefix), uint32(line)))
}
