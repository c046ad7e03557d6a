package server

import (
	"slices"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// sendLists answers the phones that have asked for the list of charts in use. While a rebuild needs the channel, they wait.
func (s *Server) sendLists() {
	if !s.reads.lister.Due(s.now.Mono) || s.working() {
		return
	}
	s.answerLists()
	if !s.reads.lister.Due(s.now.Mono) {
		return
	}
	basis := s.reads.lister.Basis(s.clock.Present(), string(s.stateNow()), s.sharedVersion())
	basis.Silences = s.silences(s.rollCall())
	basis.Unsent = s.history.UnsentSum()
	if s.reads.lister.Confirm(s.now.Mono, basis) {
		s.answerLists()
	} else {
		start(s, s.reads.lister.Renew(basis, s.historyNow()))
	}
}

func (s *Server) answerLists() {
	for _, answer := range s.reads.lister.Answers(s.now.Mono) {
		lane := catchingUp
		if answer.Known {
			lane = delivery.Reading // it is a few hundred bytes, which pacing would make two turns on the air
		}
		s.air.lanes.Add(answer.To, lane, delivery.Message{Quick: answer.Same, Build: func() (wire.Message, error) { return answer.Build(), nil }})
	}
}

// historyNow is safe on any goroutine.
func (s *Server) historyNow() census.History {
	snapshot := s.Snapshot()
	copied, unheard := snapshot.CopiedPhones(), snapshot.Unheard()
	return census.History{
		Stamps: snapshot.Stamps(), Read: snapshot.Charts(), Kin: snapshot.Kin, Ward: snapshot.Ward, Wards: snapshot.Wards(), Zone: snapshot.Zone(),
		Copied:  func(phone event.PhoneID) bool { return slices.Contains(copied, phone) },
		Unheard: func(term event.Term) []event.Term { return unheard[term] },
	}
}
