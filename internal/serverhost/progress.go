package serverhost

import (
	"log/slog"
	"time"

	"lifeboat/internal/server"
)

const (
	lookEvery     = time.Second
	progressEvery = 5 * time.Second
)

// A progressLog logs each change in where the server stands, and how a rebuild is going.
type progressLog struct {
	log            *slog.Logger
	looked, logged time.Time
	last           server.Status
}

func (p *progressLog) review(s *server.Server) {
	if time.Since(p.looked) < lookEvery {
		return
	}
	p.looked = time.Now()
	now := s.Status()
	moving := now.State == server.Rebuilding && now.Events != p.last.Events && time.Since(p.logged) >= progressEvery
	if now.State != p.last.State || now.Term != p.last.Term || moving {
		p.log.Info("standing", "state", now.State, "term", now.Term, "events", now.Events, "missing", now.Missing, "unheard", len(now.Unheard))
		p.logged = p.looked
	}
	for _, damage := range now.Damage[min(len(p.last.Damage), len(now.Damage)):] {
		p.log.Warn("damage found; it is fetched again", "what", damage)
	}
	p.last = now
}
