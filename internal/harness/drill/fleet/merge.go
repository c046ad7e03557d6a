package fleet

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/fleet/tally"
)

// evidence is all that was reported, by machine. One that was destroyed is nil.
type evidence []*Result

// Merge judges a fleet from the results of those of its machines that survived.
func Merge(p *plan.Plan, results []*Result) (*Report, error) {
	e, err := gather(p, results)
	if err != nil {
		return nil, err
	}
	sites, err := p.Sites(len(e))
	if err != nil {
		return nil, err
	}
	report := &Report{Name: p.Name, Seed: p.Seed, Machines: len(e), Sites: len(sites), States: map[string]int{}, Plan: p}
	report.countMachines(e)
	rebuilds := map[string][]Rebuild{}
	for _, site := range sites {
		if rebuild, judged := report.judge(site, e); judged {
			rebuilds[site.Group.Name] = append(rebuilds[site.Group.Name], rebuild)
		}
	}
	for _, g := range p.Groups {
		report.Groups = append(report.Groups, summarize(g.Name, rebuilds[g.Name]))
	}
	return report, nil
}

func gather(p *plan.Plan, results []*Result) (evidence, error) {
	if len(results) == 0 {
		return nil, errors.New("there are no results to merge")
	}
	first := results[0]
	e := make(evidence, max(0, first.Machines))
	for _, r := range results {
		switch {
		case r.Seed != p.Seed || r.Start != first.Start || r.Machines != len(e) || r.Machine < 0 || r.Machine >= len(e):
			return nil, fmt.Errorf("the result of machine %d is from another run", r.Machine)
		case e[r.Machine] != nil:
			return nil, fmt.Errorf("there are two results from machine %d", r.Machine)
		}
		e[r.Machine] = r
	}
	return e, nil
}

func (r *Report) countMachines(e evidence) {
	var lags []float64
	var outage tally.Outage
	for _, result := range e {
		if result == nil {
			r.MachinesSilent++
			continue
		}
		r.Errors = append(r.Errors, result.Errors...)
		if result.Restarted {
			r.MachinesRestarted++
		}
		for _, crew := range result.Crews {
			outage.Add(crew.Outage)
			r.PhonesWaiting += crew.Waiting
			r.Stragglers = append(r.Stragglers, crew.Stragglers...)
		}
		lags = append(lags, result.LagS)
	}
	r.CopiedS = spreadBy(outage.Waits.Percentile)
	r.Uncopied = outage.Uncopied
	r.PhonesStranded = outage.Stranded
	r.LagS = spreadOf(lags)
	r.Stragglers = worstFirst(r.Stragglers, mostListed)
}

// upset reports whether a machine was destroyed or lost its power.
func (e evidence) upset(machine int) bool { return e[machine] == nil || e[machine].Restarted }

func (e evidence) testimony(site *plan.Site) (Testimony, bool) {
	if r := e[site.Second]; r != nil {
		if i := slices.IndexFunc(r.Servers, func(t Testimony) bool { return t.Site == site.N }); i >= 0 {
			return r.Servers[i], true
		}
	}
	return Testimony{}, false
}

// record joins the records of a site's crews, and counts the phones whose machines are gone.
func (e evidence) record(site *plan.Site) (all Record, gone int) {
	for n := range site.Phones.Count {
		if e[site.Crews[n%len(site.Crews)]] == nil {
			gone++
		}
	}
	for _, machine := range site.Crews {
		if e[machine] == nil {
			continue
		}
		for _, r := range e[machine].Crews {
			if r.Site == site.N {
				all.Claims = append(all.Claims, r.Claims...)
				all.BacklogS = max(all.BacklogS, r.BacklogS)
				all.Enrolled += r.Enrolled
				all.Unsettled += r.Unsettled
			}
		}
	}
	return all, gone
}

// judge adds one site's verdict to the report. A site whose last server left no word cannot be judged.
func (r *Report) judge(site *plan.Site, e evidence) (rebuild Rebuild, judged bool) {
	record, gone := e.record(site)
	lost := gone + len(site.LostBefore(math.Inf(1)))
	r.Phones += site.Phones.Count
	r.PhonesLost += lost
	r.PhonesUnsettled += record.Unsettled
	r.PhonesUnenrolled = r.PhonesUnenrolled + site.Phones.Count - gone - record.Enrolled
	word, ok := e.testimony(site)
	if !ok {
		r.SitesUnjudged++
		return rebuild, false
	}
	r.States[word.State]++
	r.MissingListed += word.Missing
	r.Compare(tally.Site{
		Name: site.Name, Claims: record.Claims, Export: word.Export, Missing: word.Missing, LostPhones: lost,
		Rebuilding: word.State == string(server.Rebuilding),
		Unrecorded: func(phone int) bool { return e.upset(site.Crews[phone%len(site.Crews)]) },
	})
	r.judgeStanding(site, word)
	rebuild = timeRebuild(site, word, record)
	rebuild.Upset = e.upset(site.Second) || slices.ContainsFunc(site.Crews, e.upset)
	return rebuild, true
}

func (r *Report) judgeStanding(site *plan.Site, word Testimony) {
	lie := func(told bool, format string, args ...any) {
		if told {
			r.Fault(&r.FalseClaims, 1, "%s: "+format, append([]any{site.Name}, args...)...)
		}
	}
	whole := word.State == string(server.Whole)
	lie(word.Missing > 0 && (whole || word.State == string(server.CaughtUp)), "it says %s with %d missing", word.State, word.Missing)
	lie(word.Events > word.Export.Events, "it counts %d events, and exports %d", word.Events, word.Export.Events)
	lie(whole && len(site.LostBefore(site.Last().FromS)) > 0, "it says whole, but a phone was lost before it started")
	lie(word.TooSoon > 0, "it said whole, and then found %d more entries", word.TooSoon)
}

func timeRebuild(site *plan.Site, word Testimony, record Record) Rebuild {
	start := site.Last().FromS
	r := Rebuild{
		Site: site.Name, State: word.State, Phones: site.Phones.Count, Events: word.Export.Events,
		TermOpenS: round(max(0, word.TermOpenS-start)), RebuildS: round(max(word.HistoryS, word.TermOpenS, record.BacklogS) - start),
		AirBytes: word.AirBytes, ServerCPUS: round(word.CPUS), ServerPeakMiB: math.Round(word.PeakMiB),
	}
	if word.ReferenceBytes > 0 && site.MbitS() > 0 {
		floor := float64(word.ReferenceBytes) * 8 / (site.MbitS() * 1e6)
		r.FloorS = round(floor)
		r.OverFloor = round(r.RebuildS / floor)
	}
	return r
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
