package phonehost

import "slices"

// An app takes a report only between two pieces of its own work, such as folding a long chart. Other phones may be waiting
// for this one meanwhile: it may be their hub, or hold their copies. So the pump does not wait for the app.

// mostUnreported is how many steps the pump may run ahead. A busy hub makes that many in about two seconds.
const mostUnreported = 1024

// reportSteps tells the host's user of each step that has been carried out, in order, until the pump has stopped.
func (h *Host) reportSteps() {
	for s := range h.unreported {
		h.report(*s)
	}
}

func (h *Host) report(s step) {
	if h.cfg.Report != nil && (len(s.Notices)+len(s.Charts)+len(s.Damaged) > 0 || s.Peers.Posts || s.Hangup != nil) {
		h.cfg.Report(s.Output)
	}
	if len(s.Notices) > 0 {
		h.mu.Lock()
		h.phone.Told(h.cfg.Clock(), s.Notices)
		h.mu.Unlock()
	}
	h.reportQuiet(s)
	for _, done := range slices.Concat(s.flushers, s.settlers) {
		close(done)
	}
}
