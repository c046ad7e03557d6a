package nearby

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/rtc/direct"
)

// The TXT fields by which others rank a phone as a hub, without connecting to it.
const (
	phoneField   = "phone=%08x"
	poweredField = "powered=1"
	wiredField   = "wired=1"
	slowField    = "slow=1"
)

func textOf(self wire.Hub) []string {
	text := []string{fmt.Sprintf(phoneField, uint32(self.Phone))}
	if self.Powered {
		text = append(text, poweredField)
	}
	if self.Wired {
		text = append(text, wiredField)
	}
	if self.Slow {
		text = append(text, slowField)
	}
	if entry, found := direct.FindEntry(self.Addresses); found {
		text = append(text, entry.String()) // browsers cannot search, so they learn of new hubs through the phones that can
	}
	return text
}

// hubsIn reads announcements. A phone that is announced on several networks is listed once, with each address.
func hubsIn(announcements []discovery.Found) (hubs []wire.Hub) {
	forBrowsers := map[int]direct.Entry{} // by the index in hubs
	for _, found := range announcements {
		has := func(field string) bool { return slices.Contains(found.Text, field) }
		hub := wire.Hub{Powered: has(poweredField), Slow: has(slowField), Wired: has(wiredField)}
		named := slices.ContainsFunc(found.Text, func(field string) bool {
			_, err := fmt.Sscanf(field, phoneField, &hub.Phone)
			return err == nil
		})
		if !named {
			continue
		}
		i := slices.IndexFunc(hubs, func(earlier wire.Hub) bool { return earlier.Phone == hub.Phone })
		if i < 0 {
			i = len(hubs)
			hubs = append(hubs, hub)
		}
		if known := hubs[i].Addresses; len(known) < mostNetworks && !slices.Contains(known, found.Address) {
			hubs[i].Addresses = append(hubs[i].Addresses, found.Address)
		}
		if entry, ok := direct.FindEntry(found.Text); ok {
			forBrowsers[i] = entry
		}
	}
	for i, entry := range forBrowsers {
		hubs[i].Addresses = append(hubs[i].Addresses, entry.String())
	}
	return hubs
}
