package history

import "lifeboat/internal/model/event"

// FollowingNone is the essential Seen of an outside write that is about to be stamped afresh, and is known to follow no
// entry here. It has the next position alone, since an empty one is an earlier release's. It is nil while no term is open.
func (h *History) FollowingNone() event.Spans {
	if h.Ledger.Term() == 0 {
		return nil
	}
	return event.Spans{h.Ledger.Next().Span()}
}
