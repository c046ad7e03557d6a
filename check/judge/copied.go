package judge

import (
	"slices"

	"lifeboat/check/record"
)

var (
	copiedOutlivesAnyTwo = Claim{11, "a blank server gets every copied or safe write without any two phones"}
	copiedInOrder        = Claim{11, "writes that come from their holders are in their authors' order"}
	authorStaysUnheard   = Claim{11, "an absent author is listed as unheard, though its writes have come"}
)

// judgeTrials leaves doubles and altered bodies to judgeContent, which looks for them in every history.
func judgeTrials(h *history, v *Verdict) {
	for _, s := range h.from(record.Trial) {
		lines := s.byID()
		for _, w := range h.writes {
			if at := w.reached(record.Copied, record.Safe); at != 0 && at < s.at {
				v.hold(copiedOutlivesAnyTwo, lines[w.id()] != nil, "%v is lost with %v", w, s.Absent)
			}
		}
		judgeAuthorOrder(h, v, copiedInOrder, s)
		for _, name := range s.Absent {
			named := s.State != record.Whole && slices.Contains(s.Unheard, name)
			v.hold(authorStaysUnheard, named, "without %s, the server is %s and has not heard %v", name, s.State, s.Unheard)
		}
	}
}
