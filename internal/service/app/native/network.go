package native

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/nearby"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/folder"
)

// startHost runs an engine with what a browser lacks: it searches by mDNS, listens for other phones, and sleeps by itself.
func (s *site) startHost(engine *phone.Phone, cfg phonehost.Config) (host *phonehost.Host, stop func()) {
	others := &nearby.Network{
		Site: engine.Status().Site, Key: engine.Key(), Powered: s.cfg.Powered, NoMDNS: s.cfg.NoMDNS, Log: s.cfg.Log,
		Port: cmp.Or(s.cfg.Port, folder.PhonePort(s.dir)), OnPort: func(port int) { folder.NotePhonePort(s.dir, port) },
	}
	cfg.Addresses, cfg.Log = s.cfg.Servers, s.cfg.Log
	cfg.DialPeer, cfg.FindPeers, cfg.PeerURLs = others.Dial, others.Find, nil
	if typed := cfg.Discover; !s.cfg.NoMDNS && discovery.OnNetwork(slices.Concat(engine.Addresses(), s.cfg.Servers)) {
		cfg.Discover = func(ctx context.Context) []string { return slices.Concat(typed(ctx), discovery.Find(ctx, others.Site)) }
	}
	if shell := s.cfg.Shell; shell != nil {
		cfg.Quiet = shell.follow
		others.Charging = func() bool { return shell.currentDevice().Charging }
	}
	host = phonehost.Start(engine, cfg)
	if s.cfg.NoHub {
		return host, func() {}
	}
	return host, others.Serve(host)
}

// followDevice tells the engine what the shell has said.
func (s *site) followDevice(ctx context.Context, host *phonehost.Host) {
	s.cfg.Shell.passOn(func(device quiet.Device, wake bool) {
		device.InUse = device.InUse || recent(&s.shownAt) || s.joins.Load() > 0
		device.Charging = device.Charging || s.cfg.Powered
		host.SetDevice(device)
		if wake {
			host.Do((*phone.Phone).Wake)
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_ = host.Flush(ctx) // after this no earlier decision is still on its way; it times out if the disk is full
		}
	})
}
