package app

import (
	"context"
	"errors"
	"net/url"
	"strings"
)

// lookAt has the phone try an address that it has never been told of, since a browser cannot search the network.
// It need not be kept: a server that admits the phone gives it its addresses.
func (a *App) lookAt(address string) (any, error) {
	u, err := url.Parse("https://" + strings.TrimPrefix(strings.ToLower(strings.TrimSpace(address)), "https://"))
	if err != nil || u.Hostname() == "" || strings.HasSuffix(u.Host, ":") {
		return nil, errors.New("an address looks like 192.168.1.20:7443")
	}
	a.typed = []string{"https://" + u.Host}
	return nil, nil
}

func (a *App) discover(context.Context) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.typed
}
