package phone

import (
	"time"

	"lifeboat/internal/model/clock"
)

// answerWithin is how long the reads for one answer should take. The phone says nothing meanwhile, and after a few
// seconds of that the server gives the answer up and asks again.
const answerWithin = time.Second

// A readPace keeps a slow disk's answers short enough to be delivered. The server asks again for the rest. The engine has
// no clock of its own, so the time that the reads took is known only at the next Drain.
type readPace struct {
	most  int // runs in an answer; zero for any number
	runs  int // read since the last Drain
	since time.Duration
}

func (r *readPace) allows(runs int) bool { return r.most == 0 || runs < r.most }

func (r *readPace) note(now clock.Now, runs int) {
	if r.runs == 0 {
		r.since = now.Mono
	}
	r.runs += runs
}

func (r *readPace) judge(now clock.Now) {
	switch took := now.Mono - r.since; {
	case r.runs == 0:
	case took > 2*answerWithin:
		r.most = max(1, int(time.Duration(r.runs)*answerWithin/took))
	case took < answerWithin/2 && r.runs >= r.most:
		r.most *= 2
	}
	r.runs = 0
}
