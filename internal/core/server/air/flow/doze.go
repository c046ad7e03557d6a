package flow

import "time"

const (
	// Some radios doze after a brief silence, which is one of up to this long. Most wait longer.
	briefSilence = 120 * time.Millisecond
	// Silent phones are taken to doze if more than this share of them answer late.
	dozingShare = 0.3
	// So many phones may be waiting for one channel's beacon. They all wake together, and more would only collide.
	wakingPerChannel = 10
)

// doze is what has become of requests to phones that had been silent. A dozing radio hears nothing until its access
// point's next beacon, and a request that waits for one takes no airtime meanwhile.
type doze struct {
	// The share of such requests that were late for no queue's fault, as a running mean.
	afterBrief, afterLong float64
}

func (d *doze) shareAfter(silence time.Duration) *float64 {
	if silence <= briefSilence {
		return &d.afterBrief
	}
	return &d.afterLong
}

func (d *doze) note(silence time.Duration, late bool) {
	const memory = 8
	share := d.shareAfter(silence)
	*share -= *share / memory
	if late {
		*share += 1.0 / memory
	}
}

// likely reports whether a phone that has been silent for so long is taken to be dozing.
func (d *doze) likely(silence time.Duration) bool {
	return silence >= awakeFor && *d.shareAfter(silence) > dozingShare
}

// DozesSoon reports whether phones doze after only a brief silence.
func (n *Network) DozesSoon() bool { return n.doze.likely(briefSilence) }

// timeWaking learns what it can of dozing from how long a request's first bytes took to come.
func (p *Pacer) timeWaking(now time.Duration, r *Request, wait time.Duration) {
	if r.silence < awakeFor || r.own > 0 || p.AllFar() || p.paths.crowded(now) {
		return
	}
	wait -= max(p.paths.trip(r.link), p.paths.base)
	if wait < p.hand() {
		p.doze.note(r.silence, false)
	} else if r.overtaken > wait/2 && wait > p.queueElsewhere() || p.idleSince(now, r) {
		if r.silence > briefSilence || wait > 100*time.Millisecond+p.queueElsewhere() {
			p.doze.note(r.silence, true)
		}
	}
}

// idleSince reports whether the air has mostly been idle since a request was made.
func (p *Pacer) idleSince(now time.Duration, r *Request) bool {
	return p.carried-r.crossed < (now-r.asked)/2
}

// unheard reports whether a request seems not to have reached its phone, and so takes no room. Either the phone is
// taken to doze, or it has been silent for longer than any queue of ours explains.
func (p *Pacer) unheard(now time.Duration, r *Request) bool {
	switch {
	case !r.silent(), now-r.asked < p.paths.base: // no phone has ever answered sooner
		return false
	case r.movable && now-r.asked < queuedWindows*p.queue(now):
		return false
	case r.asleep:
		return now-r.asked > p.paths.trip(r.link)+p.unit()
	}
	overdue := now-r.asked > p.window(r.link)+min(r.airtime, r.patience)+p.queueElsewhere()
	return overdue && (p.Overtaken(r) || p.idleSince(now, r))
}

// queueElsewhere is how long a request may wait at a crowded access point, while others are answered at once.
func (p *Pacer) queueElsewhere() time.Duration {
	if !p.channels.several() {
		return 0
	}
	return max(2*p.latency, 4*p.hand())
}

func (p *Pacer) mostWaking() int { return int(wakingPerChannel * max(p.channels.count, 1)) }

// Dozing reports whether so many phones are not answering that waking another would only lengthen the line.
func (p *Pacer) Dozing(now time.Duration) bool { return p.load(now).unheard >= p.mostWaking() }
