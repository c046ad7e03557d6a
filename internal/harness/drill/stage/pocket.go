package stage

// A PocketReading is one phone's meters, at a site whose phones run the quiet mode.
type PocketReading struct {
	Slept float64 // seconds
	Bytes int64   // both ways, with TLS
	// Disturbed is when it was last in use, charging, away or switched off.
	Disturbed float64
}

// ReadPockets reads every phone's meters.
func (s *Stage) ReadPockets() (readings []PocketReading) {
	for _, p := range s.Phones {
		_, slept := p.Sleep()
		readings = append(readings, PocketReading{Slept: slept, Bytes: p.station.Counters().Bytes(), Disturbed: p.state().disturbed})
	}
	return readings
}

// runsQuietMode reports whether the phone's own engine says when it wakes, in place of its rota.
func (p *Phone) runsQuietMode() bool { return p.stage.Scenario.RunsQuietMode(p.N) }

// tendPocket lets a phone's timer act on a stretch of time that ends now, so that the drill sees it wake after a skip.
// All phones start together, so in the first period each is woken once at a moment of its own, as if it had been put away then.
func (p *Phone) tendPocket(from, to float64, stagger bool) {
	const skipS = 1
	if stagger && p.rota.SyncDue(from, to) {
		p.Wake()
	}
	if to-from > skipS {
		_ = p.Flush(p.stage.ctx) // it fails only if the phone or the drill is stopping
	}
}
