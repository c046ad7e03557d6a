// Package plan says what a fleet is: its sites, where each part of them runs, and when. All of it follows from the
// plan's file and the number of machines, so every machine works out the same answer alone.
package plan

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lifeboat/internal/harness/drill/scenario"
)

// A Plan is a fleet's file. Its times are real seconds, and follow each other in this order.
type Plan struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`

	EnrolS   float64 `json:"enrol_s"`
	HistoryS float64 `json:"history_s"` // in which each site's whole history is written
	SettleS  float64 `json:"settle_s"`  // in which each phone copies its share of it
	LeadInS  float64 `json:"lead_in_s"` // of ordinary work; then every first server dies
	RunS     float64 `json:"run_s"`     // of work after that
	QuietS   float64 `json:"quiet_s"`   // with no writes; then each last server exports

	// RealOutage plays a long outage in real time, so that phones copy its writes at their real rate. Otherwise it is squeezed.
	RealOutage bool `json:"real_outage,omitempty"`

	Groups []Group `json:"groups"`

	dir string
}

// A Group is sites that differ only in their seeds.
type Group struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Scenario is a file, relative to the plan's. With none, each site draws its own settings and faults.
	Scenario string `json:"scenario,omitempty"`
	Phones   int    `json:"phones,omitempty"` // in place of the scenario's
	Events   int    `json:"events,omitempty"` // in place of the scenario's
	Crews    int    `json:"crews"`            // how many machines each site's phones are spread over, at most
	// Dedicated gives each of a site's two servers a machine to itself, from the start of the list.
	Dedicated bool `json:"dedicated,omitempty"`
	// OutsideMbitS, if set, leaves out the emulated radio. It is the cap that something else puts on the second server.
	OutsideMbitS float64 `json:"outside_mbit_s,omitempty"`
}

// Load reads a plan's file.
func Load(path string) (*Plan, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := &Plan{dir: filepath.Dir(path)}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(decoder.Decode(p), p.check()); err != nil {
		return nil, fmt.Errorf("plan %s: %w", path, err)
	}
	return p, nil
}

func (p *Plan) check() error {
	if min(p.EnrolS, p.HistoryS, p.SettleS, p.LeadInS, p.RunS, p.QuietS) <= 0 {
		return errors.New("enrol_s, history_s, settle_s, lead_in_s, run_s and quiet_s must all be above 0")
	}
	for _, g := range p.Groups {
		if g.Count < 0 || g.Crews < 1 || g.Phones < 0 || g.Events < 0 {
			return fmt.Errorf("group %q needs at least one crew, and no number below 0", g.Name)
		}
	}
	return nil
}

// ZeroS is how long after the start every first server dies.
func (p *Plan) ZeroS() float64 { return p.EnrolS + p.HistoryS + p.SettleS + p.LeadInS }

// EndS is how long after the start the exports begin.
func (p *Plan) EndS() float64 { return p.ZeroS() + p.RunS + p.QuietS }

// scenario is that of one site of a group.
func (p *Plan) scenario(g Group, seed uint64) (s *scenario.Scenario, err error) {
	if g.Scenario == "" {
		s = draw(seed)
	} else if s, err = scenario.Load(filepath.Join(p.dir, g.Scenario)); err != nil {
		return nil, err
	} else if !playable(s.Timeline) {
		return nil, fmt.Errorf("%s has a timeline that a fleet cannot play; internal/harness/drill/fleet/doc.go lists what it can", g.Scenario)
	}
	s.Seed = seed
	s.Phones.Count = cmp.Or(g.Phones, s.Phones.Count)
	s.Events = cmp.Or(g.Events, s.Events)
	return s, nil
}
