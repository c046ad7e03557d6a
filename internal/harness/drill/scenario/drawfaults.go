package scenario

import "slices"

const (
	year = 365 * 86400
	// longAgo sets a clock back to the early 1970s.
	longAgo = -55 * year
)

var serverStories = []func(*draw){
	func(d *draw) { d.add(dies(0, "A", "destroyed"), d.replacement(d.outage, "B", "blank")) },
	func(d *draw) { d.add(dies(0, "A", "unsynced_lost"), d.replacement(d.outage, "A", "own")) },
	func(d *draw) { // an old backup
		d.add(Step{AtS: oneOf(d, -2.0, -400), Do: ServerBackup, Server: "A", Image: "old"})
		d.add(dies(0, "A", "destroyed"), d.replacement(d.outage, "B", "image:old"))
	},
	func(d *draw) { // the replacement dies in its rebuild
		second := dies(d.outage+4, "B", "destroyed")
		third := d.replacement(d.outage+7, "C", "blank")
		second.OrAtProgress = oneOf(d, 0.1, 0.5, 0.9)
		if d.random.IntN(2) == 0 {
			third.Server = "B"
			second.Disk = "unsynced_lost"
			third.Disk = "own"
		}
		d.add(dies(0, "A", "destroyed"), d.replacement(d.outage, "B", "blank"), second, third)
	},
	func(d *draw) { // the old server was not dead after all
		d.add(dies(0, "A", "unsynced_lost"), starts(d.outage, "B", "blank", "new"))
		d.add(starts(d.outage+d.spell(), "A", "own", "same"))
	},
	func(d *draw) { // two replacements at once
		d.add(dies(0, "A", "destroyed"), starts(d.outage, "B", "blank", "same"), starts(d.outage, "C", "blank", "new"))
	},
	func(d *draw) { // a spare takes over
		d.add(starts(-2, "B", "blank", "new"), dies(d.outage, "A", "destroyed"))
	},
	(*draw).splitSite,
}

// splitSite gives each side of a partition a server, and has phones cross between them.
func (d *draw) splitSite() {
	far := d.some()
	near := slices.DeleteFunc(All.List(d.Phones.Count), far.Has)
	sides := []Side{{Servers: []string{"A"}, Phones: Select(near...)}, {Servers: []string{"B"}, Phones: far}}
	d.add(Step{AtS: 0, Do: Partition, ForS: d.outage + 12, Sides: sides}, starts(d.outage, "B", "blank", "new"))
	d.add(Step{AtS: d.outage + d.spell(), Do: PhoneChangesSide, Phones: d.some(), Side: d.random.IntN(2)})
}

func dies(at float64, server, disk string) Step {
	return Step{AtS: at, Do: ServerDies, Server: server, Disk: disk}
}

func starts(at float64, server, disk, address string) Step {
	return Step{AtS: at, Do: ServerStarts, Server: server, Disk: disk, Address: address}
}

func (d *draw) replacement(at float64, server, disk string) Step {
	step := starts(at, server, disk, oneOf(d, "same", "same", "new"))
	step.ClockOffsetS = oneOf[float64](d, 0, 0, 0, longAgo, year)
	return step
}

var mishaps = []func(*draw){
	passing(DropReplies), passing(PhoneAsleep), passing(PhoneOffline), passing(PhoneBlackholed), passing(PhonePowerCut),
	func(d *draw) { d.add(Step{AtS: -2, Do: DropReplies, Phones: d.some(), ForS: 2}) },
	func(d *draw) { d.add(Step{AtS: -2, Do: ServerDiskFull, Server: "A", ForS: oneOf(d, 1.0, 2)}) },
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: ChannelDown, Channel: d.channel(), ForS: d.spell()}) },
	func(d *draw) {
		d.add(Step{AtS: d.moment(), Do: ChannelDegraded, Channel: d.channel(), ForS: d.spell(), MbitS: 0.5, Loss: 0.2})
	},
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: PhoneRoams, Phones: d.some(), Channel: d.channel()}) },
	func(d *draw) {
		d.add(Step{AtS: d.moment(), Do: PhoneClock, Phones: d.some(), OffsetS: oneOf[float64](d, year, -3600, longAgo)})
	},
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: PhoneStorageSqueeze, Phones: d.victim(), MaxMB: 0.05}) },
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: ForeignPhones, Count: 1 + d.random.IntN(3)}) },
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: ChartReads, PerS: 10, ForS: d.spell()}) },
	func(d *draw) { d.add(Step{AtS: d.moment(), Do: PhoneLost, Phones: d.victim()}) },
	func(d *draw) { d.thenLater(PhoneLost, OperatorWritesOff) },
	func(d *draw) { d.thenLater(PhoneWiped, PhoneJoins) },
	func(d *draw) {
		mode := oneOf(d, "bit_flips", "truncate_tail", "zero_pages")
		d.add(Step{AtS: d.moment(), Do: PhoneCorrupted, Phones: d.victim(), Mode: mode, Amount: oneOf(d, 1.0, 5, 50)})
	},
	func(d *draw) { d.restore(false) },
	func(d *draw) { d.restore(true) },
}

// passing is a fault that some phones have for a while.
func passing(action Action) func(*draw) {
	return func(d *draw) { d.add(Step{AtS: d.moment(), Do: action, Phones: d.some(), ForS: d.spell()}) }
}

func (d *draw) channel() string { return oneOf(d, d.channelNames()...) }

// thenLater harms a phone, and follows that up once every story has a live server again.
func (d *draw) thenLater(harm, followUp Action) {
	phone := d.victim()
	d.add(Step{AtS: d.moment(), Do: harm, Phones: phone}, Step{AtS: d.outage + 15, Do: followUp, Phones: phone})
}

// restore puts a phone's old backup back on it, or on another phone.
func (d *draw) restore(clone bool) {
	phone := d.victim()
	backup := Step{AtS: oneOf(d, -3.0, -200), Do: PhoneBackup, Phones: phone, Image: "phone-" + phone.String()}
	restored := Step{AtS: d.moment(), Do: PhoneRestored, Phones: phone, Image: backup.Image}
	if clone {
		original := Phone(d.unharmed[len(d.unharmed)-1]) // no schedule has enough victims to reach it
		backup.Phones = Select(int(original))
		restored.CopyOf = &original
	}
	d.add(backup, restored)
}
