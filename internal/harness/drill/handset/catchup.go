package handset

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/app"
)

// mostTurns bounds the work that an app does at one go.
const mostTurns = 200

// Exhaust calls turn until the app has nothing more to do for now.
func Exhaust(turn func() app.Status) {
	for range mostTurns {
		if !turn().Busy {
			return
		}
	}
}

// CatchUp gives the open apps of some awake phones turns until each has all that it wants of their server.
func CatchUp(ctx context.Context, phones []*Handset) error {
	return wake.Each(ctx, phones, 4*runtime.GOMAXPROCS(0), func(ctx context.Context, h *Handset) error {
		for running := h.App(); running != nil; {
			Exhaust(func() app.Status {
				status, _ := running.Work(app.Occasion{Visible: true}) // it fails only if the phone is turned off
				return status
			})
			if running.CaughtUp() {
				break
			}
			if err := drilltime.Pause(ctx, 50*time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	})
}

// A Scouting picks one phone of each ward to fetch that ward's charts for all its apps.
type Scouting map[string]*Handset

// Offer takes a phone that can reach the server. The one that has most to read is kept, so that the others have nothing left to.
func (s Scouting) Offer(ward string, h *Handset) {
	if s[ward] == nil || h.Whole().Len() > s[ward].Whole().Len() {
		s[ward] = h
	}
}

// Fetch brings each ward's charts up to date. The phones must be awake, and are left with no app. If ctx ends
// first, the charts are as far as they had got.
func (s Scouting) Fetch(ctx context.Context, wards map[string]Charts) error {
	for ward, h := range s {
		h.Install(Installation{Charts: wards[ward], bequeaths: true})
	}
	err := CatchUp(ctx, slices.Collect(maps.Values(s)))
	for ward, h := range s {
		wards[ward] = h.uninstall()
	}
	return err
}
