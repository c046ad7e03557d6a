package app

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"strings"

	"lifeboat/internal/model/phrase"
)

// lookAt has the phone try an address that it has never been told of, since a browser cannot search the network.
// It need not be kept: a server that admits the phone gives it its addresses.
func (a *App) lookAt(address string) (any, error) {
	u, err := url.Parse("https://" + strings.TrimPrefix(strings.ToLower(strings.TrimSpace(address)), "https://"))
	if err != nil || u.Hostname() == "" || strings.HasSuffix(u.Host, ":") {
		return nil, phrase.Error("refusal.address")
	}
	if port, err := strconv.ParseUint(cmp.Or(u.Port(), "443"), 10, 16); err != nil || port == 0 {
		return nil, phrase.Error("refusal.address")
	}
	a.typed = []string{"https://" + u.Host}
	return nil, nil
}

func (a *App) discover(context.Context) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.typed
}
