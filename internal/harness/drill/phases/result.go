package phases

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/radio"
)

const (
	lastNamed = 5
	spellS    = 5
)

// A Result is a log, summed up. Its times are in seconds from the server's start.
type Result struct {
	Phases []Phase `json:"phases"`
	Spells []Spell `json:"spells"`
}

// A Phase says when the phones finished one step of coming back.
type Phase struct {
	Name   string      `json:"name"`
	Phones int         `json:"phones"`
	HalfS  *float64    `json:"half_s"`
	MostS  *float64    `json:"most_s"`
	LastS  *float64    `json:"last_s"`
	Shares Shares      `json:"shares"`
	Last   []Straggler `json:"last"`
}

// A Straggler is one of the last phones of a phase.
type Straggler struct {
	Phone
	S         *float64 `json:"s"`
	UpBytes   int64    `json:"up_bytes"`
	DownBytes int64    `json:"down_bytes"`
	PhoneShares
	LastFault string `json:"last_fault,omitempty"` // of its screens
}

// A Spell is a few seconds that end at some time.
type Spell struct {
	UntilS float64 `json:"until_s"`
	Shares
}

// Shares says what each part of the site was doing.
type Shares struct {
	ServerCores float64 `json:"server_cores"`
	ServerLoop  float64 `json:"server_loop"`
	ServerDisk  float64 `json:"server_disk"`
	Air         float64 `json:"air"`
	AirSlow     float64 `json:"air_slow"`
	AirSmall    float64 `json:"air_small"`
	PhoneShares
}

// PhoneShares is of one phone's time, or the mean of several.
type PhoneShares struct {
	App     float64 `json:"phone_app"`
	Sending float64 `json:"phone_sending"`
	Queued  float64 `json:"phone_queued"`
}

// Result sums up the log.
func (l *Log) Result() (r Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var all []*progress
	for _, p := range l.phones {
		all = append(all, p)
	}
	for which := range phaseCount {
		r.Phases = append(r.Phases, l.phase(which, all))
	}
	for from := l.samples[0]; from.T < l.end().T; {
		to := l.sampleAt(from.T + spellS)
		r.Spells = append(r.Spells, Spell{UntilS: *l.since(to.T), Shares: l.shares(from, to, all)})
		from = to
	}
	return r
}

func (l *Log) phase(which phase, all []*progress) Phase {
	phones := slices.DeleteFunc(slices.Clone(all), func(p *progress) bool { return which == pagesGiven && p.at[which] == logbook.Never })
	result := Phase{Name: phaseNames[which], Phones: len(phones)}
	if len(phones) == 0 {
		return result
	}
	slices.SortFunc(phones, func(a, b *progress) int { return cmp.Or(cmp.Compare(a.at[which], b.at[which]), cmp.Compare(a.N, b.N)) })
	finishedBy := func(percent int) float64 { return phones[(len(phones)*percent+99)/100-1].at[which] }
	result.HalfS, result.MostS, result.LastS = l.since(finishedBy(50)), l.since(finishedBy(90)), l.since(finishedBy(100))
	result.Shares = l.shares(l.samples[0], l.sampleAt(finishedBy(90)), all)
	for _, p := range slices.Backward(phones[max(0, len(phones)-lastNamed):]) {
		result.Last = append(result.Last, l.straggler(which, p))
	}
	return result
}

func (l *Log) straggler(which phase, p *progress) Straggler {
	from, to := l.samples[0], l.sampleAt(p.at[which])
	air := to.Phones[p.N].Air.Since(from.Phones[p.N].Air)
	s := Straggler{Phone: p.Phone, S: l.since(p.at[which]), UpBytes: air.Up, DownBytes: air.Down, PhoneShares: phoneShares(from, to, []*progress{p})}
	if which == staysRight {
		s.LastFault = p.lastFault
	}
	return s
}

func (l *Log) shares(from, to Sample, phones []*progress) Shares {
	seconds, air := to.T-from.T, to.Air.Since(from.Air)
	ofAir := func(classes ...radio.Class) float64 {
		var airtime float64
		for _, class := range classes {
			airtime += air.ByClass[class].Airtime.Seconds()
		}
		return share(airtime, seconds*float64(l.channels))
	}
	return Shares{
		ServerCores: share(to.Server.CPUSeconds-from.Server.CPUSeconds, seconds),
		ServerLoop:  share(to.Server.LoopSeconds-from.Server.LoopSeconds, seconds),
		ServerDisk:  share(to.Server.DiskSeconds-from.Server.DiskSeconds, seconds),
		Air:         share(air.Airtime.Seconds(), seconds*float64(l.channels)),
		AirSlow:     ofAir(radio.UpSlow, radio.DownSlow),
		AirSmall:    ofAir(radio.UpSmall, radio.DownSmall),
		PhoneShares: phoneShares(from, to, phones),
	}
}

func phoneShares(from, to Sample, phones []*progress) PhoneShares {
	var app, sending, queued float64
	for _, p := range phones {
		air := to.Phones[p.N].Air.Since(from.Phones[p.N].Air)
		app += to.Phones[p.N].AppS - from.Phones[p.N].AppS
		sending += air.Airtime.Seconds()
		queued += max(air.Pending-air.Airtime, 0).Seconds()
	}
	seconds := (to.T - from.T) * float64(len(phones))
	return PhoneShares{App: share(app, seconds), Sending: share(sending, seconds), Queued: share(queued, seconds)}
}

func (l *Log) end() Sample { return l.samples[len(l.samples)-1] }

// sampleAt is the first sample from some time on, or else the last.
func (l *Log) sampleAt(t float64) Sample {
	return l.samples[sort.Search(len(l.samples)-1, func(i int) bool { return l.samples[i].T >= t })]
}

// since is nil for a time after the log's end.
func (l *Log) since(t float64) *float64 {
	if t > l.end().T {
		return nil
	}
	return new(round(t - l.samples[0].T))
}

func share(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return round(part / whole)
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }
