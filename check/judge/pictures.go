package judge

import "lifeboat/check/record"

var (
	delaysNoRecord      = Claim{15, "a record is stamped no later than the picture that its phone took just before"}
	picturesOutliveRaid = Claim{15, "a blank server gets every safe picture, byte for byte, from the phones that a raid spares"}
)

func judgePictures(h *history, v *Verdict) {
	last := map[string]*write{} // each client's latest write
	for _, w := range h.writes {
		if before := last[w.who]; before != nil && before.Kind == record.Picture && w.Kind != record.Picture {
			judgeDelay(v, before, w)
		}
		last[w.who] = w
	}
	for _, s := range h.from(record.Raid) {
		lines := s.byID()
		for _, w := range h.writes {
			if at := w.reached(record.Safe); w.Kind == record.Picture && at != 0 && at < s.at {
				line := lines[w.id()]
				v.hold(picturesOutliveRaid, line != nil && line.Digest == w.Digest, "%v is lost or altered if only %s is spared", w, s.Spared)
			}
		}
	}
}

// judgeDelay says nothing of a record that was made once the picture had been stamped, or if that never was.
func judgeDelay(v *Verdict, picture, behind *write) {
	pictureAt, at := picture.reached(record.Stamped, record.Safe), behind.reached(record.Stamped, record.Safe)
	if made := behind.reached(record.Local); made != 0 && made < pictureAt {
		v.hold(delaysNoRecord, at != 0 && at <= pictureAt, "%v waited for %v", behind, picture)
	}
}
