package spread

import (
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
)

const (
	// A phone in a pocket waits this long for what its hub may still send.
	firstAnswerWithin = 3 * time.Second
	nextAnswerWithin  = 10 * time.Second
)

// member is what a phone remembers of its dealings with the hub that it now reconciles with.
type member struct {
	hub       Peer
	told      stretch.Ranges // the writes that the hub knows it to have
	again     stretch.Ranges // those that it last asked for again
	room      wire.Room
	bulkyRoom int64
	relays    bool
	lookAt    time.Duration // when it next looks for news to tell
	busyUntil time.Duration
}

// stepMember has the phone speak unasked: to a new hub, and if it has had news for a whole turn.
func (s *Spreader) stepMember() {
	m, hubs := &s.member, s.situation.Hubs
	switch {
	case len(hubs) == 0:
		*m = member{}
	case s.situation.Rush:
	case hubs[0] != m.hub:
		*m = member{hub: hubs[0], busyUntil: s.time.Now + firstAnswerWithin}
		s.tell(&wire.Holding{Fresh: true})
	case s.time.Now >= m.lookAt:
		m.lookAt = s.time.Now + s.turn()
		roomier := s.cfg.Phone.BulkyRoom() > 2*max(m.bulkyRoom, wire.PieceBytes)
		if len(s.passable().Union(s.bulky()).Minus(m.told)) > 0 || s.room() != m.room || roomier || s.relaying() != m.relays {
			s.tell(&wire.Holding{})
		}
	}
}

// FromHub takes a hub's message. One from a hub that the phone has left gets no answer, which ends that hub's turns for it.
func (s *Spreader) FromHub(link Link, message *wire.Spread) error {
	m := &s.member
	if !valid(message.Wanted) || !validPiece(message.Piece) || len(message.Saved) > mostSavedSpans {
		return errMalformed
	}
	if link != m.hub.Link {
		return nil
	}
	m.told = m.told.Union(s.keep(message.Bundle, s.relaying()))
	answer := &wire.Holding{Answers: true}
	answer.Bundle, answer.Rest = s.batchOf(message.Wanted)
	answer.Rest = listed(answer.Rest)
	if message.Piece != nil {
		answer.Got = s.takePiece(&s.withHub, message.Piece, s.relaying())
	}
	if message.Fetch != nil {
		answer.Piece = s.pieceOf(&s.withHub, message.Fetch.ID, message.Fetch.Offset)
	}
	if len(message.Saved) > 0 {
		s.fetch(message.Saved)
	}
	m.busyUntil = 0
	if message.More || len(answer.Rest)+len(s.Fetching()) > 0 {
		m.busyUntil = s.time.Now + nextAnswerWithin
	}
	if unjoined := listed(s.cfg.Carried.Unjoined()); len(unjoined.Minus(m.again)) > 0 {
		answer.Again, m.again = unjoined, unjoined
	}
	s.tell(answer)
	return nil
}

// tell adds to a message all that the hub does not yet know of the phone, and sends it.
func (s *Spreader) tell(message *wire.Holding) {
	m := &s.member
	message.Passable = listed(s.passable().Minus(m.told))
	m.told = m.told.Union(message.Passable)
	message.Bulky = listed(s.bulky().Minus(m.told))
	m.told = m.told.Union(message.Bulky)
	message.Others = listed(s.unwanted().Minus(s.passable()).Minus(s.bulky()).Minus(m.told))
	m.told = m.told.Union(message.Others)
	m.room, m.bulkyRoom, m.relays = s.room(), s.cfg.Phone.BulkyRoom(), s.relaying()
	message.Room, message.BulkyRoom, message.Relays, message.Left = m.room, m.bulkyRoom, m.relays, s.lastLeft()
	message.Slow, message.SyncedAt = s.situation.Slow, s.cfg.Phone.SyncedAt()
	m.lookAt = s.time.Now + s.turn()*5/4 // the hub's own turn usually comes first, and the answer has the news
	s.cfg.Send(m.hub.Link, message)
}

// room is none once the phone has had to decline a stretch, and until it has a good deal more.
func (s *Spreader) room() wire.Room {
	limit := s.cfg.Phone.CarryLimit()
	switch free := s.cfg.Carried.SpreadRoom(limit); {
	case free <= 0, s.stock.declined && free <= s.stock.freeThen+limit/8:
		return wire.RoomNone
	case free <= limit/2:
		return wire.RoomSome
	}
	return wire.RoomPlenty
}

// relaying reports whether the phone is a hub, or is ready to be one.
func (s *Spreader) relaying() bool { return s.situation.Standby || len(s.hub.seats) > 0 }
