package phonehost

import "slices"

// Address is where the phone is linked to a server that it has accepted, or "" if it is not.
func (h *Host) Address() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.session == nil || !h.session.trusted {
		return ""
	}
	return h.session.url
}

// ServerAddresses is where the phone has been told to look for a server.
func (h *Host) ServerAddresses() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Concat(h.cfg.Addresses, h.phone.Addresses())
}

// mostCallers bounds the addresses that are kept of those that have called, since anyone on the network may.
const mostCallers = 4

// Called says that a server of the site seems to be at an address. The phone tries it whenever it has none.
func (h *Host) Called(url string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.callers, url) {
		h.callers = append([]string{url}, h.callers[:min(len(h.callers), mostCallers-1)]...)
	}
}
