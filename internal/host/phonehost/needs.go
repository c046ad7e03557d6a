package phonehost

import "lifeboat/internal/core/phone"

// Needs says what the site wants of the phone's user.
func (h *Host) Needs() phone.Needs {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.phone.Needs()
}
