package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// A rehearsal walks a timeline, so that a step that cannot work is refused before the drill spends minutes on it.
type rehearsal struct {
	*checker
	scenario     *Scenario
	running      map[string]bool
	hasDisk      map[string]bool
	serverImages map[string]bool
	phoneImages  map[string]bool
	sides        int
	deaths       int
}

func (s *Scenario) checkTimeline(c *checker) {
	r := rehearsal{
		checker: c, scenario: s, serverImages: map[string]bool{}, phoneImages: map[string]bool{},
		running: map[string]bool{FirstServer: true}, hasDisk: map[string]bool{FirstServer: true},
	}
	for _, step := range s.Timeline {
		c.where = fmt.Sprintf("timeline, %s at %v s: ", step.Do, step.AtS)
		c.require(slices.Contains(Actions, step.Do), "do is %q; it must be one of %v", step.Do, Actions)
		c.between("at_s", step.AtS, -maxSeconds, maxSeconds)
		c.between("for_s", step.ForS, 0, maxSeconds)
		if step.AtS > s.RunS {
			r.warn("it comes after run_s")
		}
		r.serverStep(step)
		r.networkStep(step)
		r.phoneStep(step)
	}
}

func (r *rehearsal) warn(text string) {
	r.scenario.Warnings = append(r.scenario.Warnings, r.where+text)
}

func (r *rehearsal) serverStep(step Step) {
	switch step.Do {
	case ServerDies:
		r.require(r.running[step.Server], "server %q is not running then", step.Server)
		r.oneOf("disk", step.Disk, "destroyed", "unsynced_lost")
		r.between("or_at_progress", step.OrAtProgress, 0, 1)
		r.deaths++
		r.running[step.Server] = false
		r.hasDisk[step.Server] = step.Disk != "destroyed"
	case ServerStarts:
		r.require(!r.running[step.Server], "server %q is running already", step.Server)
		r.require(plainName(step.Server), "a server's name is letters, digits, - and _, unlike %q", step.Server)
		r.oneOf("address", step.Address, "same", "new")
		r.between("clock_offset_s", step.ClockOffsetS, -4e9, 4e9)
		r.startingDisk(step)
		r.running[step.Server] = true
		r.hasDisk[step.Server] = true
	case ServerBackup:
		r.require(r.hasDisk[step.Server], "server %q has no disk then", step.Server)
		r.newImage(r.serverImages, step.Image)
	case ServerDiskFull:
		r.require(r.running[step.Server], "server %q is not running then", step.Server)
	case ChartReads:
		r.between("per_s", step.PerS, 0, 1e5)
	}
}

func (r *rehearsal) startingDisk(step Step) {
	if image, ok := strings.CutPrefix(step.Disk, "image:"); ok {
		r.require(r.serverImages[image], "no earlier server_backup made the image %q", image)
		return
	}
	r.oneOf("disk", step.Disk, "blank", "own", "usb", "image:NAME")
	r.require(step.Disk != "own" || r.hasDisk[step.Server], "server %q has no disk of its own then", step.Server)
}

func (r *rehearsal) networkStep(step Step) {
	switch step.Do {
	case ChannelDown, ChannelDegraded, PhoneRoams:
		r.oneOf("channel", step.Channel, r.scenario.channelNames()...)
		r.rate(step.MbitS)
		r.between("loss", step.Loss, 0, maxLoss)
	case PhoneFades:
		r.rate(step.MbitS)
	case Partition:
		r.sides = len(step.Sides)
		r.require(r.sides >= 2, "it needs two or more sides")
	case PhoneChangesSide:
		r.require(0 <= step.Side && step.Side < r.sides, "no earlier partition has a side %d (the first is 0)", step.Side)
	}
}

func (r *rehearsal) phoneStep(step Step) {
	count := r.scenario.Phones.Count
	if step.Do.takesPhones() {
		r.require(!step.Phones.IsZero(), "it needs phones")
		r.require(!step.ButNeeded || r.deaths > 0, "but_needed must come after a server's death")
		r.between("busiest", float64(step.Busiest), 0, maxPhones)
		if len(step.Phones.List(count)) == 0 {
			r.warn("it selects none of the site's phones")
		}
	}
	switch step.Do {
	case PhoneBackup:
		r.newImage(r.phoneImages, step.Image)
	case PhoneRestored:
		if step.CopyOf != nil {
			r.between("copy_of", float64(*step.CopyOf), 0, float64(count-1))
		}
		liveClone := step.CopyOf != nil && step.Image == ""
		r.require(liveClone || r.phoneImages[step.Image], "no earlier phone_backup made the image %q", step.Image)
	case PhoneCorrupted:
		r.oneOf("mode", step.Mode, "bit_flips", "truncate_tail", "zero_pages")
		r.between("amount", step.Amount, 0, 1e9)
	case PhoneClock:
		r.between("offset_s", step.OffsetS, -4e9, 4e9)
	case PhoneStorageSqueeze:
		r.require(step.MaxMB > 0, "it needs a max_mb above 0")
	case ForeignPhones:
		r.between("count", float64(step.Count), 1, maxPhones)
	}
}

func (r *rehearsal) newImage(images map[string]bool, name string) {
	r.require(plainName(name), "an image's name is letters, digits, - and _, unlike %q", name)
	images[name] = true
}

// plainName reports whether a name is fit to be part of a file's.
func plainName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyz0123456789-_"
	return name != "" && strings.Trim(strings.ToLower(name), allowed) == ""
}
