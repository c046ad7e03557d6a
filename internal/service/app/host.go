package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
)

func (a *App) startHost(p *phone.Phone, cfg phonehost.Config) (host *phonehost.Host, stop func()) {
	if a.cfg.StartHost != nil {
		return a.cfg.StartHost(p, cfg)
	}
	return phonehost.Start(p, cfg), func() {}
}

// Host is what runs the engine, or nil until the phone has an identity. Each attempt to join replaces it.
func (a *App) Host() *phonehost.Host {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.host
}
