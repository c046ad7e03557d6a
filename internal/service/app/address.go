package app

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"strings"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/phrase"
)

// lookAt has the phone try an address that it has never been told of, since a browser cannot search the network.
func (a *App) lookAt(address string) (any, error) {
	u, err := url.Parse("https://" + strings.TrimPrefix(strings.ToLower(strings.TrimSpace(address)), "https://"))
	if err != nil || u.Hostname() == "" || strings.HasSuffix(u.Host, ":") {
		return nil, phrase.Error("refusal.address")
	}
	if port, err := strconv.ParseUint(cmp.Or(u.Port(), "443"), 10, 16); err != nil || port == 0 {
		return nil, phrase.Error("refusal.address")
	}
	a.typed = []string{"https://" + u.Host}
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.GiveAddress(a.typed[0]) })
	return nil, nil
}

func (a *App) discover(context.Context) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.typed
}
