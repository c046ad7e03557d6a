package server

import (
	"time"

	"lifeboat/internal/core/server/reading/report"
)

// Status is quick enough to call many times a second.
func (s *Server) Status() Status {
	standing := s.standing()
	view := s.ledger.View()
	st := Status{
		Standing:         standing.WithPictures(),
		Pictures:         s.pictureStatus(standing.Pictures),
		Events:           view.Events(),
		Fingerprint:      view.QuickFingerprint(),
		Site:             s.cfg.Identity.SiteName,
		Stamping:         s.terms.Open() != 0,
		Positions:        s.history.Stamped().Len(),
		Unsafe:           s.waitingForCopies(),
		Thin:             s.Thin(),
		ForReview:        s.rebuild.review.CountWaiting() + len(s.rebuild.review.Intruded()),
		Rejected:         s.rebuild.review.CountRejected(),
		HeldActs:         len(s.HeldActs()),
		Acts:             s.roster.CountActs(),
		Damage:           append([]string{}, s.Damage()...),
		FromHolders:      s.writes.holders.Tally().Writes,
		Closed:           s.roster.Closed(),
		Phones:           s.phoneStatuses(),
		WaitingForPhones: s.rebuild.planner.Shortfall(),
		RollCall:         s.rollCallWait(),
		Checkpoint:       s.checkpoints.Standing(),
		Kit:              s.KitStatus(),
		Pending:          s.Pending(),
		UncheckedBodies:  s.rebuild.filler.Unchecked(),
		KeyClashes:       s.writes.sequencer.KeyClashes(),
		Pages:            report.PagesOf(s.history),
		Mirrors:          report.MirrorsOf(s.history, s.clients, s.cfg.Identity.Cert.Key, s.unmirroredInShares),
	}
	if st.Stamping {
		st.Term = s.terms.Open().String()
	}
	return st
}

func (s *Server) phoneStatuses() []PhoneStatus {
	phones := []PhoneStatus{}
	for _, m := range s.roster.Members() {
		h := s.clients.Line(m.Line)
		p := report.PhoneOf(m, h)
		p.LastContactBefore = s.contactBefore(m.Line)
		p.Sending = p.Online && s.uploading(func(u *upload) bool { return u.session == h.Session })
		if until, brought := s.writes.holders.Tally().KnownUntil[m.Line]; brought && !p.Heard {
			p.KnownUntil = time.UnixMilli(min(max(until, 0), s.clock.Present())).UTC()
		}
		phones = append(phones, p)
	}
	return phones
}

// ClockFault is how far this machine's clock is ahead, or zero unless it is known to be far out.
func (s *Server) ClockFault() time.Duration { return s.clock.Fault() }
