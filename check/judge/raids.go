package judge

import "lifeboat/check/record"

var (
	outlivesARaid  = Claim{14, "a blank server gets every copied or safe write from the phones that a raid spares"}
	inOrderPastOne = Claim{14, "what those phones give is in its authors' order"}
)

func judgeRaids(h *history, v *Verdict) {
	for _, s := range h.from(record.Raid) {
		lines := s.byID()
		for _, w := range h.writes {
			if at := w.reached(record.Copied, record.Safe); at != 0 && at < s.at {
				v.hold(outlivesARaid, lines[w.id()] != nil, "%v is lost if only %s is spared", w, s.Spared)
			}
		}
		judgeAuthorOrder(h, v, inOrderPastOne, s)
	}
}
