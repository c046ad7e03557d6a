package phone

import (
	"slices"

	"lifeboat/internal/format/wire"
)

// TellFound tells the server of other addresses where one may be, unless the roster has them. It reports false if the
// phone is not yet in that server's term, and must be told again.
func (p *Phone) TellFound(urls []string) bool {
	if p.link == nil || p.link.term == 0 {
		return false
	}
	known := slices.Concat(p.roster.Addresses(), p.roster.StandbyAddresses())
	news := slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return slices.Contains(known, url) })
	if len(news) > 0 {
		p.send(&wire.Found{URLs: news[:min(len(news), wire.MaxFound)]})
	}
	return true
}
