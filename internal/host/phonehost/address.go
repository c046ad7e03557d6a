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
