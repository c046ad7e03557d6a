package ledger

import "lifeboat/internal/model/event"

// A reader may take any time, and the files of a page that it has in view are deleted soon after that page is replaced.
// A page only gains, so the reader is then given the latest version, less what that has gained.

// noteReplacement is told each version of a page but the first.
func (f *files) noteReplacement(s *decodedPage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.latest == nil {
		f.latest = map[event.Span]*decodedPage{}
	}
	f.latest[s.page] = new(*s) // the page that is being stamped changes in place
}

// successor is the latest version of a page, or nil if that has the same files.
func (f *files) successor(s *decodedPage) *decodedPage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if latest := f.latest[s.page]; latest != nil && (latest.base != s.base || latest.supplement != s.supplement) {
		return latest
	}
	return nil
}

// appendAsItWas adds a later version's entries, as this version had them.
func (s *decodedPage) appendAsItWas(to, later []event.Entry) []event.Entry {
	for _, e := range later {
		if !s.held.Has(e.Position) {
			e.Body = nil
		}
		if s.known.Has(e.Position) {
			to = append(to, e)
		}
	}
	return to
}
