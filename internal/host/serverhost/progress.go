package serverhost

import (
	"log/slog"
	"time"

	"lifeboat/internal/core/server"
)

const (
	lookEvery       = time.Second
	progressEvery   = 5 * time.Second
	waitToWorry     = 15 * time.Second
	refusalsToWorry = 3
)

// A progressLog logs each change in where the server stands, and how a rebuild is going.
type progressLog struct {
	log                   *slog.Logger
	began, looked, logged time.Time
	waitingFor            string
	otherRelease          string
	mismatchedLinks       int // those that had ended when another release last explained it
	last                  server.Status
	damageLogged          map[string]bool // the status keeps only the latest lines, so a count would not say which are new
}

// review is told how many links have come and gone.
func (p *progressLog) review(s *server.Server, endedLinks int) {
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
	p.logDamage(now.Damage)
	if now.Thin.Warning != "" && p.last.Thin.Warning == "" {
		p.log.Error(now.Thin.Warning)
	}
	p.last = now
	if len(now.Phones) == 0 && !now.Stamping {
		p.explainWait(endedLinks)
	} else {
		p.waitingFor = ""
	}
}

// logDamage logs the lines that the last status did not have.
func (p *progressLog) logDamage(lines []string) {
	listed := make(map[string]bool, len(lines))
	for _, line := range lines {
		if !p.damageLogged[line] {
			p.log.Warn("damage found; it is fetched again", "what", line)
		}
		listed[line] = true
	}
	p.damageLogged = listed
}

// logOtherRelease logs a warning about callers of another release, each time that it begins.
func (p *progressLog) logOtherRelease(warning string) {
	if warning != "" && warning != p.otherRelease {
		p.log.Warn(warning)
	}
	p.otherRelease = warning
}

// explainWait says why a blank server may still have no roster. It cannot know that its kit is the wrong one,
// since a phone tells a stranger nothing.
func (p *progressLog) explainWait(endedLinks int) {
	why := p.waitingFor
	switch {
	case p.otherRelease != "":
		p.mismatchedLinks = endedLinks
	case endedLinks-p.mismatchedLinks >= refusalsToWorry:
		why = "phones reach this server and leave at once: this may be the wrong kit, another site's or one that has been replaced"
	case time.Since(p.began) > waitToWorry:
		why = "no phone has come: phones look at the old server's address, at a spare's, and by mDNS"
	}
	if why != p.waitingFor {
		p.log.Warn(why)
		p.waitingFor = why
	}
}
