package serverhost

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/kit"
)

// The rest between two rounds of calls doubles from the first of these to the second. A phone may come on shift hours later.
const (
	shortestCallRest = time.Second
	longestCallRest  = 30 * time.Second
)

// network is what a server knows of the network around it.
type network struct {
	byKit   kit.Network // as noted beside the kit that it was started with, if any
	calling atomic.Bool // see Config.CallPhones
	at      atomic.Pointer[netip.AddrPort]
	lost    atomic.Bool // the machine no longer has that address, and has no other in its place
}

// reach notes where the server is, and whether the machine still has that address.
func (n *network) reach(ip net.IP, port int, has bool, log *slog.Logger) {
	n.at.Store(new(netip.AddrPortFrom(addrOf(ip), uint16(port))))
	if wasLost := n.lost.Swap(!has); !has && !wasLost {
		log.Warn(n.warning())
	}
}

func (n *network) warning() string {
	if !n.lost.Load() {
		return ""
	}
	return fmt.Sprintf("No phone can reach this server, because its machine has lost the address %s. "+
		"Check its cable and the router. A new router should give it that address again.", n.at.Load().Addr())
}

// A Move says that the server is at an address which some phones may not know, and how to put the old one back.
type Move struct {
	From string `json:"from"` // an address that they all know
	// Untold names the phones that have not connected since. It is empty on a server that has no roster yet.
	Untold []string `json:"untold"`
	// Steps are for the operator, in order.
	Steps []string `json:"steps"`
}

// moveOf is nil unless the server has moved. Until a phone has brought the roster, it goes by the kit's note.
func (h *Host) moveOf(s *server.Server) *Move {
	from, move := h.network.byKit.Address, s.Move()
	switch {
	case s.Roster().Length() == 0:
		if from == "" || from == h.URL() || !discovery.OnNetwork([]string{from}) {
			return nil
		}
	case len(move.Untold) == 0:
		return nil
	case !slices.Contains(move.Known, from):
		from = move.Known[0]
	}
	untold := []string{}
	for _, line := range move.Untold {
		m, _ := s.Roster().Member(line)
		untold = append(untold, m.Label)
	}
	return &Move{From: from, Untold: untold, Steps: stepsBack(from, h.URL(), h.Network(s).WiFi)}
}

// standbysMove is nil unless a standby that hears no server has come up at another address than it was prepared with.
// It could wait for ever, since it takes over only when a phone calls it.
func (h *Host) standbysMove(standby *Standby) *Move {
	if standby == nil || standby.State != StandbyAlone || h.prepared.URL == h.URL() || !discovery.OnNetwork([]string{h.URL()}) {
		return nil
	}
	return &Move{From: h.prepared.URL, Untold: []string{}, Steps: stepsBack(h.prepared.URL, h.URL(), "")}
}

// stepsBack says how to give a server its old address. Phones need only that and the Wi-Fi, so the old router's own address
// and mask do not matter: any that fit will do.
func stepsBack(from, now, wifi string) (steps []string) {
	old, err := netip.ParseAddrPort(strings.TrimPrefix(from, "https://"))
	current, _ := netip.ParseAddrPort(strings.TrimPrefix(now, "https://"))
	if err != nil || !old.Addr().Is4() {
		return []string{fmt.Sprintf("Have %s lead to this machine, and start Lifeboat with --url %[1]s.", from)}
	}
	if old.Addr() != current.Addr() {
		name := "the old Wi-Fi's name and password, which are on the kit's page"
		if wifi != "" {
			name = fmt.Sprintf("the Wi-Fi name “%s” and the old password, which is on the kit's page", wifi)
		}
		steps = append(steps, fmt.Sprintf("If the router is new, open its settings, as its label explains. Give it %s. Turn off client isolation.", name))
		if subnet := netip.PrefixFrom(old.Addr(), 24).Masked(); !subnet.Contains(current.Addr()) {
			router := subnet.Addr().Next()
			if router == old.Addr() {
				router = router.Next()
			}
			steps = append(steps, fmt.Sprintf("Under LAN, set the router's own address to %s, and its mask to 255.255.255.0. For over 200 devices, use 255.255.252.0.", router))
		}
		steps = append(steps, fmt.Sprintf("Under the router's DHCP, reserve %s for this machine. Then unplug this machine's cable, and plug it in again.", old.Addr()))
	}
	if old.Port() != current.Port() {
		steps = append(steps, fmt.Sprintf("Start Lifeboat again with --listen :%d.", old.Port()))
	}
	return append(steps, fmt.Sprintf("Open the console at %s/console/ and sign in with the kit. Phones on the Wi-Fi come back by themselves.", from))
}

// Network is the site's Wi-Fi, and this server's address. It must be called with the server to itself.
func (h *Host) Network(s *server.Server) kit.Network {
	n := h.network.byKit
	n.Address = h.URL()
	if value := s.Roster().Setting(roster.SettingWiFi); value != "" {
		n.WiFi, n.Password, _ = strings.Cut(value, "\n")
	}
	return n
}

// WiFiSetting is the value of roster.SettingWiFi for a network.
func WiFiSetting(n kit.Network) string { return n.WiFi + "\n" + n.Password }

// keepWiFi puts the kit's Wi-Fi on a roster that has none, so that it outlives this run.
func (h *Host) keepWiFi(s *server.Server) {
	if n := h.network.byKit; n.WiFi != "" && s.Roster().Setting(roster.SettingWiFi) == "" {
		_ = s.SetDefault(roster.SettingWiFi, WiFiSetting(n)) // if no term is open, it is tried again
	}
}

// CallPhones turns Config.CallPhones on, until the server stops.
func (h *Host) CallPhones() { h.network.calling.Store(true) }

// callPhones calls for as long as it may and there is a need, until ctx ends.
func (h *Host) callPhones(ctx context.Context) {
	for rest := shortestCallRest; wake.After(ctx, rest); {
		at := h.network.at.Load()
		if at == nil || !h.network.calling.Load() || !h.mayBeUnknown() {
			rest = shortestCallRest
			continue
		}
		if err := discovery.Call(ctx, h.Identity().Site, *at); err != nil {
			h.cfg.Log.Warn("cannot call the phones", "error", err)
		}
		rest = min(2*rest, longestCallRest)
	}
}

// mayBeUnknown reports whether phones that this server is waiting for may not know its address.
func (h *Host) mayBeUnknown() bool {
	r := h.Role()
	return r.Moved != nil || r.blank || r.Locked && r.Standby == nil && !r.Mirror
}
